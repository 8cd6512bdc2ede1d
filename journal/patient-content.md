# A patient's stored content

In 0.1.0 every load and every fold decoded all of a patient's keys and field stamps. A patient with 9 million fields
exhausted a 2 GiB heap, and journal rows were about half of the store.

## Design

- **Journal rows** store UUID keys in binary, authors in a dictionary, and versions and times as differences. Operations
  are compressed from 384 bytes on. A checkpoint merges more than 8 to 15 rows into one, which does not rewrite the image.
  It folds a journal of 32 KiB, or of up to 1 MiB for a larger patient.
- **The image row** has record IDs, stamps and keys outside the compressed values, so building an index decompresses
  no stored record.
- **Pages.** Beyond 256 KiB, records move with their stamps and tombstones into rows by ID range. Beyond 128 KiB, older
  keys move into rows by key range. Lookups load single pages, and a fold rewrites only changed ones. A page is
  immutable. A reader that misses one has an outdated image row, and loads that again.
- **A create stamps its record once.** That is exact: a set field without a stamp of its own has the creation's. Beyond
  16,384 stamps in one record, all collapse into one, which can add conflicts but never hides one.
- **An index** empties its tables beyond 16,384 entries, and writes then use the image.

## Measurements

One thread, a store in memory, 96 patients of 30 records, and the write mix of `shift-change.yaml`. Times are
microseconds of CPU per patient, before and after, from one run on a busy machine. Repeats differed by up to 70%.

| Writes | Per checkpoint | Stored bytes | Index load | Fold | State load | All checkpoints |
| --- | --- | --- | --- | --- | --- | --- |
| 90 | 8 | 17,286 → 11,928 | 98 → 55 | 205 → 186 | 44 → 83 | 123 → 405 |
| 90 | 1 | 12,455 → 10,891 | 135 → 38 | 277 → 169 | 45 → 92 | 2,356 → 1,420 |
| 400 | 32 | 57,302 → 26,762 | 465 → 94 | 581 → 286 | 176 → 102 | 479 → 970 |
| 1,500 | 32 | 120,706 → 72,694 | 954 → 223 | 1,727 → 565 | 164 → 139 | 3,853 → 6,175 |

Smaller rows cost 1 to 3 µs per write in checkpoints, and a state load must now decompress the journal. RocksDB's
share, which falls with bytes and rows, is not included. Two fifths of a fold are zstd.

Three nodes with 512 MiB heaps, on three cores that they shared with the client:

| Load on one patient | Slowest write to another team |
| --- | --- |
| Filling it to 64 MiB | 200 ms |
| 3,000 small writes at that limit | 80 ms |
| Pulling it | 30 ms |
| 1 million records, in mutations of 25,000 operations | 170 ms |
| 100,000 held writes | 90 ms |
| 300,000 UUIDv4 keys | 100 ms |

Sixteen random histories of 25,000 steps gave the same results with the old and the new code, and at feature level 1
the same outbox bytes. The simulation's patients are too small for pages; with pages of 200 bytes, 150 seeds passed.

## Rejected

| Option | Reason |
| --- | --- |
| Keys in hash buckets (not built) | Every fold would rewrite every bucket. UUIDv7 keys and counters append to one range, and expire by whole pages. |
| One row per key (not built) | A handoff or a deletion of 3 million keys would be a batch of 3 million rows. |
| Compressing only rows from 2 KiB on | 15.2 instead of 13.6 kB per patient, because typical rows are smaller. |
| zstd level 3 or 5 for images | 2% or 3% smaller. A separate frame for the values saves 5%. |
| Evicting any image above the cache budget | Each push loaded the long journal again: 3 million keys were not written after 380 s, and now take 122 s. |

## Limits

- Held writes and the keys that were ever held stay in the image row, so each load of such a patient decodes all of them.
  Its journal is folded only at twice their size, because each fold copies them.
- An administrator's read holds the whole patient in memory, and a handoff holds its compressed rows.
- The image row lists every page: one entry for each 128 to 256 keys or 256 KiB of records.
- The fold after a record purge reads every key page.
