# Record folding

## Problem

Every replica applies every write, but a patient's current records are read rarely: for a resync, a reassignment or a
purge. Folding a write into the records at once makes those reads cheap. Appending it to a journal makes the write cheap.

## Options

Commit `4c471c4ba9` has all four behind the property `epochsync.fold`, and the next commit removes the three that lost.

| Option | Server CPU s in the storm | Queued writes/s | Catch-up p99 |
| --- | --- | --- | --- |
| **`DEFERRED`: a journal, folded after 16 to 31 rows or once it outgrows the records** | 11.8 | 33,400 | 7.6 s |
| `CHECKPOINT`: a journal, folded at every checkpoint | 25.8 | 17,200 | 16.0 s |
| `WRITE_RESIDENT`: folded on every write into decoded records that stay in memory | 48.3 | 8,600 | 32.3 s |
| `WRITE_ENCODED`: every write decodes, changes and encodes the patient's image | 66.8 | 6,500 | 43.0 s |

Each row is one run with 288,178 queued writes to 30,000 patients and no violations. One node and the generator had
the same 2 cores of a shared machine, so only the ratios count. The checkpoint budget is reduced to fit the scale.

```sh
bin/epochsync bench workloads/shift-change.yaml --scale 0.01 --nodes 1 --server-memory-gib 4 \
  --set 'backlog=[{hours: 84, writes_per_second: 60}]' --set queued_writes_per_offline_hour=40 \
  --set warmup_seconds=3 --set duration_seconds=1 --set 'access_events=[]' --set live_tablet_count=0 \
  --set duplicate_push_fraction=0 --server-jvm-option=-Depochsync.checkpointBytes=20000000 \
  --server-jvm-option=-Depochsync.fold=CHECKPOINT
```

## Choice

Deferred folding stays. A patient gets few writes between two checkpoints, so every eager option rewrites about 12 KB of
records for a few hundred changed bytes. The storm also sent 7,045 gained patients, which is the read that eager folding
should speed up. Its pull step was not faster: p99 was 0.37 s deferred, and 0.57 to 1.11 s otherwise.

## The cost of a fold

A fold used to decode each operation, and each record that it touched, into strings and arrays. `RecordContent` keeps
fields as ranges of the encoded operations instead, and the ledger hashes names in place.

The microbenchmark has 300 patients in memory, each with 30 records of 8 fields and 400 bytes, and 90 journal entries.
Cells are the fastest pass on shared cores and the allocation, per patient. The hash codes of the encoded states,
transfers and stored images are the same in all three columns.

| Step | Objects | Byte ranges | Also per-thread buffers |
| --- | --- | --- | --- |
| Load the image and apply the journal | 54 µs, 156 KB | 39 µs, 91 KB | 38 µs, 76 KB |
| The same, then encode and compress a state | 117 µs, 258 KB | 102 µs, 135 KB | 96 µs, 99 KB |
| Load with the ledger and encode a transfer | 122 µs, 370 KB | 99 µs, 256 KB | 98 µs, 180 KB |
| Decode a transfer and build its index | 30 µs, 88 KB | 29 µs, 70 KB | 29 µs, 70 KB |
| Decode a transfer and compress it for the store | 131 µs, 166 KB | 128 µs, 132 KB | 128 µs, 102 KB |

What remains is mostly zstd; no Java method has more than 6% of the samples. In a server under load, a state took about
350 µs and a reassignment over 1 ms before these changes. The microbenchmark has no store reads and warm caches, so it
does not explain that difference.

## Limits of the experiment

- The eager options store one image per patient. A prototype before this project, with one RocksDB row per record, took
  33 to 65 µs per write and replica for storage alone. The deferred run took 41 µs per queued write for the whole storm.
- `WRITE_RESIDENT` compresses its images on the state thread. A worker would improve its latency but not its CPU time.
  Its heap held 1.5 GiB after mixed collections, against 0.5 GiB with `CHECKPOINT`.
- Its first version built states from the last checkpoint instead of the resident records. The benchmark's checker
  reported `skipped` versions. That run took 39.6 CPU s; the table has the corrected one, whose cores had more other load.
