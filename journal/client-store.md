# The Java client's store

## Problem

A tablet in the storm receives about 31,000 changes. The target is 100,000 changes/s into SQLite, with each page and its
cursor in one fsynced transaction.

## Design

A patient copy is a list of **segments**: blobs of operations in the wire encoding. A page appends one segment for each
patient that it touches and parses no field. A read applies the segments in order and then the local edits, so a rebase
needs no code of its own. Versions and cursors are cached in memory. **Compaction** folds a copy's segments into one
when the appended bytes exceed the folded ones. The price is that applications cannot query records with SQL. A table
with one row for each record was not built, so there is no figure for it.

## Method

`ApplyBenchmark` decodes and applies the reference write mix to 1,500 patients, and compares every patient with a model.
Each variant ran three times on 2 pinned cores, alternating within its series. Other builds and load tests shared the
machine and its disk, so only differences well beyond the ranges count. Times are best / median / worst.

| Series | Variant | 500,000 changes, 2,000 a page (s) | 1,000,000 changes, 30,000 a page (s) | Kept |
| --- | --- | --- | --- | --- |
| 1 | Compact each copy as soon as it is due | 11.8 / 11.8 / 13.0 | 6.0 / 6.4 / 6.7 | No |
| 1 | **Compact in batches** | 6.0 / 6.2 / 6.9 | 4.1 / 4.8 / 4.8 | Yes |
| 1 | Batches, 32 KiB database pages instead of 8 | 7.2 / 7.3 / 7.4 | 3.4 / 4.6 / 5.1 | No |
| 2 | Batches | 6.3 / 6.6 / 7.5 | 4.9 / 5.2 / 5.2 | |
| 2 | Batches, a segment charged 64 bytes instead of 256 | 6.9 / 6.9 / 9.8 | 5.4 / 5.7 / 6.2 | No |
| 3 | Batches | 6.5 / 6.6 / 7.1 | 3.3 / 3.5 / 4.5 | |
| 3 | Batches, cached field-name strings | 5.9 / 6.5 / 6.6 | 4.4 / 4.6 / 4.7 | No |

## The worst gap

A long backlog in small pages ran at 42,000 changes/s, a quarter of the rate with full pages. The first guess was the
decoding of fields during compaction. The profile showed most of SQLite's time in `COMMIT` instead. Segments are stored
in order of arrival, so one copy's segments lie on as many database pages, and deleting them rewrites 8 KiB for each
segment of about 150 bytes.

Compaction was changed to wait until a quarter of the copies are due, so their deletes share pages. A copy whose appended bytes
reach four times its folded size does not wait. That change alone gives 1.9x on small pages and 1.3x on full ones. It
makes the commit that compacts longer, and reading and checking a patient rose from 0.77 to 0.85 ms, within the noise.

Decoding field names was the top Java method (12% of Java samples), but caching them gave no measurable gain.

## Packs

With a row and an index entry for each segment, three cases stayed under the target: an erasure (87,000 changes/s), and
pages of 2,000 (80,000) and of 100 (50,000). [Erasure](client-erasure.md) needed rows of whole database pages anyway, so
small segments now share such a row, a **pack**, and the index from copy to packs is in memory. It is rebuilt from the
B-tree pages at the first use. Deleting a copy's segments rewrites its packs in the same transaction.

The first draft wrote a new pack in every transaction, which would have cost 9 KB for each change of a following
client. Reading the code found it. A transaction now refills the last pack (`smallTransactionsSharePages`).

The shared disk was too noisy for tuning, so these single warm runs are on tmpfs. The bytes written repeat exactly.

| Variant | 500,000 changes, 2,000 a page | 1,000,000 changes, 30,000 a page | Kept |
| --- | --- | --- | --- |
| A row for each segment | 5.4 s, 744 MB | 3.6 s, 713 MB | No |
| Packs | 3.4 s, 414 MB | 3.6 s, 564 MB | Yes |
| Packs, a segment charged 64 bytes | 3.0 s, 351 MB | 3.4 s, 521 MB | No: a copy could have four times as many packs to read and erase |
| Packs, compaction when half of the copies are due | 4.1 s, 359 MB | 3.5 s, 445 MB | Yes, for the bytes: on a disk, `COMMIT` was the largest cost |

On ext4, in thousands of changes/s, as worst / median / best of three warm rounds. The three series ran one after
another, not alternated, while other load tests used the disk.

| Input | Rows | Packs | Packs and merged pages |
| --- | --- | --- | --- |
| First sync (records) | 96 / 172 / 175 | 100 / 149 / 153 | 91 / 126 / 146 |
| 30,000 changes and an erasure | 71 / 76 / 83 | 231 / 308 / 360 | 324 / 369 / 443 |
| Pages of 30,000 | 177 / 208 / 258 | 226 / 289 / 342 | 236 / 269 / 285 |
| Pages of 2,000 | 75 / 85 / 91 | 116 / 119 / 133 | 115 / 117 / 117 |
| Separate pages of 100 | 60 / 60 / 76 | 22 / 35 / 57 | 43 / 50 / 73 |
| A backlog in pages of 100 | | | 56 / 60 / 87 |

Packs make the smallest transactions dearer: one change takes 0.16 ms instead of 0.10 on tmpfs. The first sync is
probably slower too, although its ranges overlap and it writes only 4% more.

## What remains under 100,000 changes/s

Pages of 100 changes. The target allows 1 ms for such a page. It takes 0.4 to 0.5 ms on tmpfs, and the smallest fsynced
transaction took 0.5 to 1.2 ms on this disk. Backlog pages that arrive in one read now share a transaction, which gains
1.2x in the same run. OkHttp returns at most 8 KiB from a read, so larger groups would need a thread that reads ahead.
That was not built, because a default page has 30,000 changes.
