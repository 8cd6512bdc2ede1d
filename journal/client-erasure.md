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

## Choice

`VACUUM`, then `wal_checkpoint(TRUNCATE)`. The request for it is a row in the transaction that deletes the data, so it
survives a crash. Removals within 2 s share one rewrite.
