# Compaction and flushes at full size

## Problem

With segments, checkpoints took 3.3 to 4.0 of 48 cores in the full-size wave, and compaction 2.5 to 2.9. The steady cost that
[segments.md](segments.md) measured would have been under 1. A sweep wrote three times the store.

- **Compaction was paying the debt of the bulk load,** at its rate limit. Half of the loaded bytes are segment rows, which die within
  minutes. Most of the rest are small journal rows, which land between immutable images, so each level rewrites those too.
- **The wave flushed several times what it received.** In the profile, journal rows cost 7 times as much to encode as blocks, and under bulk load the
  two are equal. The patients that handoffs deliver counted against the segments' budget, and the scheduler answered with flushes.

| Part of a full-size node's CPU in the wave | % | Change |
| --- | --- | --- |
| Merging a patient's journal rows, two thirds of it reading them | 2.7 | Only small rows are merged. |
| Folds, and encoding journal rows | 2.3 and 2.3 | Buffered changes cause a plain checkpoint, and no longer displace segments. |
| Scanning a patient in order to delete its rows | 1.5 | One range deletion |
| Roster pages; writing batches; blocks | 1.5; 1.2; 0.3 | None |

The table has the cost that each change addresses. Their gains were not measured one by one at full size.
In the next full-size run, which had all of them and the tiers, the maintenance threads had 1.7% of the wave's samples instead of 12.3%.
That was 0.3 of 48 cores, and no compaction ran. Its nodes had started from a saved copy 80 s earlier, so a wave directly after a load will cost more.

In that run's storm they had 5.6%, although the segments stayed below their budget: on one node they peaked at 618 of 721 MB, and fell from 15 s on. A shard's queues had been empty for a
second, which counted as the end of the storm. A detector ([now of storms](background-work.md)) bridges such pauses. That postpones the flushes, as
the free third of the budget intends, and does not remove them.

## Design

RocksDB's own compaction is off, and `CompactionPlanner` chooses the files. The format of the released stores stays, and their levels are valid runs.

| Option | Verdict |
| --- | --- |
| Tiers for each partition, through `compactFiles` | Chosen. A merge has at most one partition, an erasure is one such merge, and equal partitions merge at different times. |
| RocksDB's universal compaction | It [erases one group by rewriting all](storage-engine.md#compaction-settings), and needs free space for the whole store. |
| A column family for each partition | Not built. It needs a migration, and each sync would write 16 to 64 files. |
| A column family or blob files for segment rows | Not built. They would save an estimated 15% of the written bytes over a key range, and need atomic flushes. |
| Files split by table as well | Not built. A node with 64 replicas would have over 5,000 files. |

Without a key range of their own, every older run would keep a whole budget of dead segments. The key's first byte gives them one.

## Replay of a load

The batches of one node with `shift-change.yaml` at scale 0.0625 were recorded, and two copies of them, 12.1 GB, were written at 60 MB/s. Both
versions ran once, at the same time, on four shared cores. The reads are from a second replay at 110 MB/s, with the files in the page cache.

| | Leveled | Tiered |
| --- | --- | --- |
| Written by compactions until idle, GB | 39.9 | 23.7 |
| Of that, after the load | 4.6 | 2.7 |
| CPU time of compactions, s | 104 | 64 |
| Disk at the end of the load; when idle, GB | 8.4; 6.3 | 7.8; 6.4 |
| Written to erase every group, without rewriting blocks, GB | 6.9 | 6.0 |
| File reads for one patient, directly after the load; when idle | 3.7; 2.0 | 5.0; 2.4 |
| CPU time for one patient, µs | 95; 37 | 107; 30 |

4,800 range deletions did not change the cost of a read. The tiers cost a fifth more file reads, which a node without page cache pays in latency.

The limit of 16 MiB/s took 170 s for the remaining 2.7 GB. An idle machine therefore gets 128 MiB/s.

## Sweep

`purge-batches.yaml` at scale 0.0625, on one node with 16 partitions, once for each row. The store had 3.2 to 3.3 GB.

| Build | Flushes, GB | Background merges | Erasures | Over the store's size |
| --- | --- | --- | --- | --- |
| Tiers, and one split of level 0 for the whole sweep | 0.56 | 2.29 | 3.40 | 1.95 |
| Also: a whole merge counts as the erasure, and the range that has grown most goes first | 0.49 | 3.43 | 0.95 | 1.48 |

The rewritten blocks are 12% of the store, and are written three times: by the flush, the split and the merge. That bounds this design at about 1.2.
The rest is mostly a merge of the recent levels that these blocks made due.

A further build postponed the background merges from the first rewritten partition on, and then merged level 0 with all other files at once. In one run,
its store grew from 3.1 to 6.5 GB without shrinking in between, and ended at 2.8 GB. It thus wrote about 1.1 times the initial size; the directory was sampled every 2 s.
That needs free space for the whole store, and has no pauses between partitions during a storm. It was not run on a cluster.

Postponing the background merges alone, without that merge of all files, gained nothing. With the warm-up of 90 s, the store of 3.08 GB had no merge left to do, and both
builds wrote 4.04 GB, which is 1.31 times its size: 0.57 GB in flushes, as much in splits, and the remaining 2.85 GB once. The peak with it was 4.0 GB. Getting under 1.2 needs
rewritten blocks that bypass level 0.

Rewriting only the files with purged data would gain nothing. The batch purges 0.8% of the patients, a file has about 2,600, and nearly every block has a change of one.

## What the disk holds

| Rows at scale 0.0625 | MB | |
| --- | --- | --- |
| Images | 1,277 | 6.2 kB for each patient |
| Journals | 1,198 | For each write, 48 bytes of operations (70 before zstd), and 30 of key, user, author hash, version and time |
| Feed blocks | 361 | 22 bytes for each change |
| Segments | 115 | |
| All others | 35 | |

Scale 0.125 thus has 5.9 GB of live rows, and 0.3 GB of log. No compaction setting gets that under 6 GB. A trained zstd dictionary would shrink the
text, but it would keep fragments of purged values.

### Attempts to get under 6 GB

Three nodes with 4 GiB each had 6.68 to 6.76 GB after a run at scale 0.125 on `6ded3518`. On one, images had 2.46 GB, journals 2.53, blocks 0.75, segments 0.12 and the log 0.28.
A journal row had 6.7 entries on average, too few for zstd to find repeated words. Of an entry's 79 bytes, operations take 49, and the user and the author hash 13.

The images and journals of one partition were written to one sorted run in each of these forms. A load decodes a patient's records from the page cache. Its
CPU time is the best of five passes on shared cores.

| Form | MB | Load, µs | Writing the files, ms |
| --- | --- | --- | --- |
| As stored, measured twice | 106.3 | 102, 116 | 172, 171 |
| One journal row for each patient | 94.8 | 114 | 115 |
| As stored, in zstd blocks of 32 KiB | 104.9 | 95 | 437 |
| Uncompressed journal rows, in zstd blocks of 8 KiB | 101.0 | 157 | 601 |
| The same with 32 KiB | 96.7 | 135 | 770 |
| The same with 64 KiB | 94.2 | 214 | 575 |

Only the two forms that save 11% come near 6 GB. One needs the merges of journal rows that were removed for their CPU time, and the other doubles a cold load. Neither was built.
zstd's level 3 saves 2% of the images' values, and level 13 saves 5% for 19 times the CPU time.

## The expensive round of the queued writes

The 20 teams of `peers.yaml` receive equal numbers of writes, so their segments are due together. In a run with 4 GiB per node, one round took 11.9 CPU-seconds
and the later ones 4.7 to 6.7. Its profile had 5.1 s of flushes and folds, and no compaction. Over all rounds, the maintenance threads
had 2.6 µs for each write on each replica, a fifth of the servers' CPU time. An expensive round of the single writes had 4.4 s of checkpoints and flushes, and 5 s of
compaction of the data that was loaded before.

## Restart

Full-size nodes that started together, without load, were ready after 9.5 to 11.7 s. On one of them, the JVM took 3.5 s and loading the partitions about 7 s. On a quarter-size
node, three quarters of that loading restored the segments, and over half of that read their roster pages. That node was killed under its live load, and was ready after 11.8 s, with
a profiler and on four cores that the generator shared. Only stored chain heads would avoid reading the pages; they were not built.

## Tried and dropped

- **Copying an entry from its segment to its journal row** without decoding the key, the patient or the operations: 1,270 ns instead of 1,340. Of that, zstd takes
  about 500 ns and saves a quarter of the row.
- **Wrong guess:** the ranges were first merged in key order. Dead segments, 13% of the store after a load, then waited behind every partition.

## Flushes

RocksDB charges the compaction limiter when a flush reads back the index and filter of its file. At the saturated rate, a flush of 51 MB took 421 to 463 ms instead of
82 to 99 ms. The rate is now 128 MiB/s while a caller waits for a flush. The flush thread had niceness 0, like the state thread, and now inherits that of the checkpoints.
`lowerThreadPoolCPUPriority` was not used, because it offers only the lowest priority, at which a checkpoint would wait for a starved flush.
