# Storage engine

## Problem

A node has 2 cores and 8 GiB, and holds up to 64 replicas. The Raft log is already a write-ahead log, and
partitions write their rows in large checkpoints. The store must use little CPU, because compaction competes
with the storm. It must also be able to remove deleted values from its files on request.

## Design

| Choice | Reason | Alternative |
| --- | --- | --- |
| One RocksDB with one column family per node; keys start with the group | Three memtables of 64 MiB serve all groups, and one flush makes all of them durable. | A database or column family per group makes erasure local, but needs 64 sets of memtables and 64 flushes. Not built. |
| No RocksDB write-ahead log; `sync` flushes | Each byte is logged once. With one column family, a crash keeps a prefix of the batches, and the Raft log replays the rest. | |
| No RocksDB compression | Blocks and patient images arrive compressed. | |
| An import fills a new key generation, and one row switches to it | The installation of a snapshot is atomic. | |
| An export saves overwritten rows in memory, up to 256 MiB | A RocksDB snapshot keeps the old values of every group on the disk, so one transfer would block all erasure. | |
| No blob files | They mix groups, so erasing one group would rewrite all of them. | Not measured. |

## Compaction settings

This section and the next describe the leveled compaction of the releases up to 0.2.0. [compaction.md](compaction.md) has its replacement.

A throwaway program wrote 48 rounds of checkpoints to 64 groups through `RocksStoreProvider`. Each checkpoint had
4 blocks of 76 kB and 1,000 rows of 400 bytes with random keys: 2.0 GiB in all, and 32 MiB per group. It then erased
one group, twice, and then every group in turn while small checkpoints continued. The figures are the process's
bytes written and CPU time on 2 cores, from one run each, on a machine with other load.

| Settings | Load | Erase one group | Erase all groups |
| --- | --- | --- | --- |
| Leveled, base level 512 MiB | 4,684 MiB, 22.3 s | 596 and 574 MiB | 5,885 MiB, 12.3 s |
| The same, without a flush before each erasure | 4,132 MiB, 20.7 s | 545 and 518 MiB | 6,041 MiB, 12.8 s |
| The first row, with files split by group | 4,672 MiB, 23.6 s | 543 and 536 MiB | 6,105 MiB, 12.3 s |
| **The second row, with files split by group** | 4,514 MiB, 24.4 s | 532 and 527 MiB | 2,530 MiB, 6.7 s |
| The fourth row, with base level 128 MiB | 7,254 MiB, 31.8 s | 37 and 40 MiB | 2,202 MiB, 7.7 s |
| The second row, with universal compaction | 4,514 MiB, 25.2 s | 2,026 and 2,028 MiB | stopped after about 40 s |

The first two rows load in the same way, so their 13% difference is the noise.

- Splitting files by group and leaving out the flush together cut the bytes of a full erasure to 42%. Neither
  gains anything alone. The flush was first put back because of the second row; the third row, measured after a
  slow sweep on a real cluster, showed that this had cancelled the whole gain.
- Wrong guess: with split files, erasing one group was expected to rewrite 32 MiB. It rewrites 530 MiB, because a
  level-0 file spans all groups and is merged with the whole base level first. The size of the base level bounds
  that cost, whatever the size of the database.
- A base level of 128 MiB removes most of it, but writes 60% more under load. Sweeps are rare and the storm is
  the main job, so the base level stays at 512 MiB.

The peak resident memory was 393 to 407 MiB, including a JVM with a 128 MiB heap.

## Rate of compactions

A compaction at full speed [delayed live writes](erasure.md#what-delays-writes), with or without a sweep. RocksDB's usual
limiter counts writes, which includes flushes, so the store limits the reads of compactions instead. The limit is 48 MiB/s and doubles with each
level-0 file above 8; RocksDB delays writes only at 48 files. Destroying a store suspends it.

Loading the reference backlog at scale 0.125 took 710, 762 and 831 s without the limit and 767 s with it. Each run had other
virtual machines, and the last also had changes to the write path, so a small cost would not show.

## Bloom filters

Reading a patient is a prefix scan, which read one block of every level-0 file. The filters have the key prefix that a patient's rows share.
A throwaway program scanned random patients of 64 groups after 15 flushes, with the files in memory. A scan took 128 to 218 µs without
filters (five runs) and 40 to 48 µs with them (two runs). The cost of building them was within the noise.

## Disk, compaction and reads of the reference workload

The batches of `shift-change.yaml` at scale 0.0156 were recorded with an early version of the compact patient rows.

| Rows | Written, MiB | Live, MiB |
| --- | --- | --- |
| Patient images and journals | 930 | 368 and 227 |
| Sealed feed blocks | 113 | 110 |
| Outboxes, feed tails and roster pages | 240 | 5 |

Three copies of them were replayed through `RocksStoreProvider`, with reads between the batches. A scan read 14.6 rows.
The figures are from one run each, on a machine with other load.

| Settings | Compaction, CPU s | Written, GiB | Disk, MiB | Scan, µs | Get, µs |
| --- | --- | --- | --- | --- | --- |
| Those of 0.1.0 | 20.5 | 12.2 | 2,501 | 70 | 10.3 |
| The same, without any feed block | 17.6 | 9.9 | 2,238 | 71 | 10.0 |
| 4 level-0 files, base level 256 MiB, 8 KiB blocks, cached indexes | 32.5 | 16.8 | 2,370 | 63 | 10.2 |
| The third row, with partitioned indexes and filters | 32.3 | 16.7 | 2,370 | 72 | 11.7 |
| The fourth row, with zstd in the last level | 58.3 | 16.1 | 2,195 | 82 | 10.5 |

- Feed blocks stay in RocksDB. The second row is the most that append-only files could gain: 13% of the CPU of flushes
  and compactions, which were 8% of the recording server's CPU.
- Smaller upper levels save 5% of the disk, and zstd 7%, for 58% and 80% more compaction. Neither is used. Higher zstd
  levels for images and blocks save at most 5%.
- The number of level-0 files decides the cost of a scan: 37 µs with none, and 116 to 166 µs with six to eight that hold
  the patient's rows. Memory-mapped reads took 31 µs instead of 41, but would turn a disk error into SIGBUS.
- Indexes and filters took 6 MB per GB outside the block cache. They are now in it, so RocksDB uses at most 128 MiB
  and three memtables. A miss reads the index of one file, whose size is bounded.
- Inserting and evicting data blocks was about a fifth of a scan, and RocksDB has one option for all kinds of block. One read
  in 16 therefore fills the cache.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| After a full disk, the store never resumed. RocksDB's log showed one failing flush job per second although space had returned. The store repeated its flush every 100 ms, which appears to starve the recovery, since that waits for background jobs. | `RocksStoreTest.blocksWhileTheDiskIsFullAndThenLosesNothing` | Repeat a call only after an empty write succeeds. |
| An erasure waited for a replaced file until the next flush: 310 s under load, and forever on an idle node. RocksDB deletes such a file when an iterator releases it, but not when a get does. | A sweep's gap in the disk counters, a thread dump, and then `RocksStoreTest.erasureFinishesAfterAGetHasKeptAnOldFileOpen` | While it waits, the erasure makes RocksDB look for obsolete files. |
| Every `Undefined` status counted as a full disk, so another error with that code would have blocked the store instead of halting the node. | Reading the code | It is fatal if there was space for any compaction before and after the attempt. |
| An export that passed its memory limit threw inside a background job, which halts the node. A sweep rewrites enough rows to cause that. | Reading the code | The transfer fails and starts again. |

A compaction returns before its input files are deleted if an iterator still uses them. An erasure therefore
waits for those files to disappear, and then syncs the directory.
