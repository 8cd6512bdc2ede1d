# Word blocks

## Problem

At full size, the storm sent 52 GB at about 8 ns of server CPU per byte, and filtered 197 million changes out of stored
blocks in 176 CPU-seconds. Two thirds of that was zstd, mostly its search for matches in text. The whole server may
spend 650 CPU-seconds. A byte per change is worth 11 of them, and 100 ns per filtered change about 36.

A filtered block must not contain a byte that depends on a removed patient's values. That excludes a trained
dictionary, and keeping a block's tables or entropy codes across a removal.

## Data

One team of 1,500 patients with 32,768 changes. A filter removes 10 patients.

| Name | Content |
| --- | --- |
| Backlog | `shift-change.yaml` as it is loaded, with one author and time per batch |
| Live | The same with an author and a time per write |
| Real | Live, with the text replaced by 1.6 MB of distinct MTSamples transcriptions, in order, and the digits by generated timestamps, statuses and vital signs |

Sizes are exact. Times are medians of thread CPU per change, on cores that other work shared. They vary by a factor of
two between runs, so each row of times comes from one JVM that alternated the variants. Compare only within a row.

## The format

Values are split into words, and each block has its own table of them. References are ordered by frequency, so
zstd's entropy coder is enough. A filter decodes them into arrays, copies ranges, counts again and codes them again. The
result depends only on the remaining changes, which property tests check byte for byte.

| Bytes per change | 16 changes | 128 | 512 | 2,048 | 4,096 | 8,192 | 16,384 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Backlog, columns | 51.6 | 34.5 | 28.8 | **25.1** | | 22.9 | |
| Backlog, words | 54.8 | 32.5 | 24.8 | 19.5 | 17.4 | **16.0** | 14.9 |
| Live, columns | 59.6 | 39.9 | 32.8 | **28.5** | | 26.2 | |
| Live, words | 62.8 | 38.2 | 28.7 | 22.7 | 20.5 | **19.0** | 17.9 |
| Real, columns | 60.9 | 40.9 | 33.4 | **28.8** | | 25.9 | |
| Real, words | 65.4 | 40.4 | 30.5 | 24.9 | 22.7 | **21.1** | 19.8 |

| Filter, ns | Columns, 2,048 | Words, 2,048 | Words, 8,192 | Merging four blocks of 2,048 |
| --- | --- | --- | --- | --- |
| Backlog | 808 | 603 | **430** | 625 |
| Live | 890 | 674 | **463** | 650 |
| Real | 717 | 635 | **466** | 629 |

| Costs, ns for columns and then words | Backlog | Live | Real |
| --- | --- | --- | --- |
| Encode 2,048 | 592, 778 | 760, 1,109 | 686, 1,158 |
| Encode 128 | | | 1,197, 1,896 |
| Decode 8,192 in Java | 335, 465 | 294, 373 | 342, 599 |

Every replica encodes each change once, so 5 million writes in a storm cost about 5 more CPU-seconds (derived). A second,
cheaper format for the tail would save part of that, and needs a second decoder in each client.

In blocks of 2,048, `visit-bursts` has 22.7 instead of 33.3 bytes. `large-payloads`, whose bytes are mostly random, has 309
instead of 346, and takes about twice as long to encode and to decode.

Of the backlog's 16 bytes, word references take 7.0, the word table 2.1, digits 2.8 and patients 1.9. The references are
at the entropy of the generator's words.

| Decision | Reason |
| --- | --- |
| Offset order, not patient order | A cursor stays one offset, and readers, checkers and JSON keep their order. Patient order would save about a byte of references, and lose it on real commit times (derived). |
| Digits in their own column, with `0` in the word | All numbers or times of one shape are one word. |
| zstd over byte columns, not a Huffman code over words | Both clients have zstd, and it still finds a note that was copied from the last visit. |
| The first use of a symbol is the reference 0 | The table then needs no order, and a symbol that occurs once needs no rank. |

**Wrong guess:** a filter without match search would take 100 ns on an idle core. It takes about 200. zstd keeps a third,
and the rest is spread over a dozen loops of 1 to 3 ns per symbol.

| Tuning, each by itself | Result | Outcome |
| --- | --- | --- |
| References coded through a table, and decoded in three simple loops | Filter 285 to 249 ns on the backlog, 376 to 363 on real text | Kept |
| `minMatch` 7 | Filter 249 to 242 ns and 0.06 bytes less; on real text 363 to 337 ns and 0.17 bytes more | Kept |
| Also `hashLog` 6 | On real text, 34 ns less than the default and 0.39 bytes more | Rejected: it would miss copied notes |
| Spaces, digits and hash keys from eight bytes at a time | Encode 832 to 668 ns, and 963 to 817 on real text | Kept |
| No zstd below 1 KiB, and larger shared frames | A chunk of 128 encodes in 1,009 instead of 1,254 ns, with 2.9 bytes more | Rejected: about nine polls read a chunk |

The erasure tests searched stored bytes for a marker with a space and digits, which a block now splits. Their positive
control failed at once. A marker is now one word of letters.

## Spans

[Stored spans](stored-spans.md) have since replaced these.

Larger stored blocks would enlarge every team's open tail, which readers get in small chunks. Blocks therefore stay at
2,048 changes, and the cache merges four into a span. The warmer does that when the node is idle. A pull does it only if
it would otherwise filter two of the blocks.

A reader skips half of its first span on average. With a mean catch-up of 28,000 changes, eight blocks would save 30 KB
and add 60 KB (derived). A frame whose prefix serves a later start would avoid the skip, but needs zstd frames for each
part, at about 5 µs and 100 bytes for each column.

A poll used to encode the rest of its first chunk again unless 128 changes remained, which was nearly always. It now gets
the cached chunk unless it would skip eight times what it reads. Pages are planned with the size of cached blocks instead
of half their raw size. Neither was measured by itself, nor is a later change: after a removal, a cached chunk of the
tail is filtered instead of encoded again, and most chunks lack the patient.

| `shift-change` at scale 0.01 with TLS, one run each | Wire bytes | Pages | Violations |
| --- | --- | --- | --- |
| Release 0.2.0 | 479.7 MB | 7,137 | 0 |
| Words, spans and both changes above | **382.0 MB** | 6,390 | 0 |

## States

A state build is 37% zstd, 23% the store's scan, 21% the journal and 14% decoding the image. Nothing was changed. These
states have 12 KB of imported records and no later writes.

| Encoding | Synthetic: bytes, µs | Real text: bytes, µs |
| --- | --- | --- |
| **One zstd frame, level 1** | 4,586, 54 | 5,025, 72 |
| Structure and values in two frames | 4,390, 70 | 4,873, 57 |
| Those with `minMatch` 7 and `hashLog` 6 | 5,486, 57 | 6,048, 44 |
| Level -1 | 6,007, 55 | 6,447, 45 |
| A word block | 3,733, 195 | 4,574, 158 |
| A word block of ten states | 2,614, 134 | 3,430, 121 |

- No setting of zstd is much cheaper, and a resync's state has about one reader, so no better encoding pays either.
- Bundles of gained states would save about 15 CPU-seconds after their builds (derived), for another frame type in both
  clients and the checkers. They are the next gain in bytes.
- Sending the stored image and its journal would avoid half of a build. It would also send overwritten and deleted
  values, from before the reader's access.

## The cache

The states of resyncs had the same rank as blocks. A few first syncs could fill the cache, after which the warmer had no
room for spans. They now get the unused memory, and displace at most a quarter.

The cache stays on the heap. The copy before TLS is 0.7% of the servers' samples in the storm, and the collector copies
a cached array once. Memory outside the heap would save about 12 CPU-seconds (derived), and one missed pin would send a
team's data to another.
