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

## The first megabyte, and the order of the runs

**Chromium's 43% were the method's.** In five runs with timers around the cipher, encrypting 117 MB took 0.28 to 0.43 s of a sync of 2.7 to 4.5 s, and the commits took as long as without it.
The benchmark had three pairs, and always ran the encrypted sync second, probably beside the writeback of the plain one. It now alternates the order.

Java's fixed cost was the time until HotSpot reaches the intrinsics. This is the CPU time for 1,500 rows of 20 kB in a new JVM, in five runs each on a loaded machine:

| Calls of | ms | Kept |
| --- | --- | --- |
| 1,024 bytes | 228 to 354 | No |
| 256 bytes | 170 to 219 | No |
| 16 bytes for the first 0.3 MB, then 1,024 | 150 to 179 | No |
| 64 bytes for the first megabyte, then 1,024 | 136 to 166 | Yes |

`1ba93f94` then had 12 pairs of first syncs for each row, on loopback and an otherwise idle machine. A timeout cut Chromium's twelfth pair with 6,000 patients. The gain of the shorter calls was not measured in a sync.

| Patients | Platform | Plain, median s | Encrypted | Cost | Range of the pairs |
| --- | --- | --- | --- | --- | --- |
| 1,500 | Java | 1.14 | 1.30 | 14% | -6 to 29% |
| 1,500 | Node.js | 0.84 | 0.96 | 15% | -11 to 38% |
| 1,500 | Chromium | 1.10 | 1.22 | 12% | 2 to 19% |
| 6,000 | Java | 2.60 | 2.93 | 13% | -29 to 54% |
| 6,000 | Node.js | 3.03 | 3.42 | 13% | -6 to 27% |
| 6,000 | Chromium | 4.05 | 4.63 | 14% | -6 to 28% |

**The medians meet the target,** although 14 of the 71 pairs exceed it. Hermes without a native cipher still misses it.
