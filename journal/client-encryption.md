# Encrypted stores

A lost tablet's files had every chart in plain text, unless the device encrypted them. The target is at most 20% of a first sync.

The cipher sits below the store interfaces, so new kinds of rows are encrypted without code of their own. TypeScript replaces three methods of a `Store`, and leaves only listed metadata rows readable.
Java encrypts each pack as a whole, so small segments share a nonce and a tag, and the padding that keeps text off B-tree pages counts those 28 bytes.

A key-check row tells a wrong key from a corrupt row. In TypeScript it is written with the format version, so it also returns after an eviction, and a batch that only deletes stays one.
Neither format version was raised again: 5 and 6 are already newer than those of release 0.4.0.

CPU time to encrypt 6,000 rows of 20 kB in a new process, in two runs each:

| Option | ms | Kept |
| --- | --- | --- |
| Java, one call for each row | 645, 894 | No |
| Java, calls of 2,048 or 512 bytes, so that HotSpot reaches its intrinsics sooner | 318, 539; 358, 295 | Yes, with 1,024 |
| Node.js, Web Crypto | 436, 443 | No |
| Node.js, `node:crypto` | 335, 188 | Yes. For rows of 500 bytes it takes a third of the time. |

Hermes 0.12 needs 7 to 8 ms for one such row with `@noble/ciphers`, and 10 to 11 ms to decompress as much text. So it misses the target of 20% unless the link is the limit, or the application installs a native `crypto.subtle`.
A new JVM pays about 0.2 s for any size, most likely until HotSpot reaches the intrinsics. On an idle machine that is 20% of the median first sync of 1,500 patients on loopback (14, 20 and 32% in the pairs), and 5% with 6,000.
The earlier 18 and 46% came from a loaded machine. Chromium's three pairs with 6,000 patients had 4, 25 and 56%, which was not investigated. [past-results.md](past-results.md#encrypted-stores) has the figures.
