# Erasing data from the client's SQLite files

## Problem

`DELETE` leaves a row's bytes in free pages and in the write-ahead log. Purged and revoked data must leave both.

## Options

The experiment stored 25 changes for each of 200 patients, purged them one by one in random order, truncated the log, and
searched the file for the purged patient's marker: 1,000 purges over five seeds. The times are for 30,000 changes and
one erasure in a database of 45,000 records, on a shared disk.

| Option | Purges that left a marker | Time (ms) |
| --- | --- | --- |
| `DELETE` | 1,000 | |
| `PRAGMA secure_delete = ON` | **30** | 78 (one run) |
| `VACUUM` | 0 | 333 / 344 / 816 |
| `VACUUM` with 32 KiB pages | not scanned | 318 / 348 / 370 |
| The same with `temp_store = MEMORY` | not scanned | 338 / 354 / 374 |
| `VACUUM INTO`, without the rename that would follow | not scanned | 269 / 613 / 649, against 427 / 524 / 729 for `VACUUM` in that series |

`secure_delete` is the usual advice and four times faster, but it fails for 3% of purges. The likely cause is that it
zeroes a deleted row but not the stale copies that rebalancing the B-tree left in the unused part of a page.
`SqliteStorageTest.erasesRowsThatMovedBetweenPages` is the regression test.

`VACUUM INTO` writes the data once instead of three times, but showed no clear gain, and replacing the file would
release the lock that protects the upload queue.

## First choice

`VACUUM`, then `wal_checkpoint(TRUNCATE)`. The request for it is a row in the transaction that deletes the data, so it
survives a crash. Removals within 2 s share one erasure. But its cost grows with the database, and a storm follows
a wave of reassignments.

## Keeping record data off B-tree pages

Rebalancing moves only the part of a row that lies on its B-tree page. The rest is on overflow pages, which belong to one
row and which `secure_delete` zeroes whole. The file format fixes the size of the first part, so padding can push all
record data past it. That costs 1 KB and the rest of a page for each row, so small segments share a
[pack](client-store.md#packs).

The other tables are small. An erasure copies their rows out, empties them and copies the rows back, so that part still
grows with the number of patients and local writes, but not with the records. `VACUUM` remains only to shrink a file that
is three quarters free, and to upgrade a database of the first schema, whose free pages were never zeroed.

| Erasing one patient after 1.5 million changes | Time on ext4 (ms) | Written |
| --- | --- | --- |
| `VACUUM` | 695 / 699 / 903 | 292 MB |
| Packs | 65 / 66 / 81 | 2.3 MB |

Losing everything became slower, because the pages are now zeroed first: 0.40 to 0.56 s for a team of 45,000 records,
against 0.25 to 0.32 s.

Encrypting each copy with its own key was not built: the keys would have the same problem of stale copies.

## Do the tests notice?

| Deliberate bug | Caught by |
| --- | --- |
| No padding | Only `storesNoSegmentByteOnTreePage`, which zeroes all overflow pages and expects to read only zeros. The marker scans passed. |
| The table of writes is not rewritten | `erasesRowsThatMovedBetweenPages`, at the third attempt. The first two versions purged queued writes, which replaces their rows instead of deleting them, and passed. |
