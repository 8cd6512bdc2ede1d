# Warm followers

## Problem

With a zone lost at full size, loads for writes rose from 0.5 to 4.1 cores, and pushes took 38 s. Only leaders and as many successors as fit had
[patient indexes](../docs/internals/resources.md#patient-indexes): 492,000 of a node's 750,000 patients. A transfer could also choose the third replica, which had none.

## Method

A throwaway program opened one store of `shift-change.yaml` at scale 0.03, with 90,000 patients, as three replicas. One thread decided and applied rounds of 1,200 pushes of 107
writes, with their mirror messages. The machine was busy, and equal rounds differed by a factor of two, so the times are those of the faster rounds. Bytes and reads repeat within 3%.

| For each queued write, before these changes | Reads | CPU, µs | Allocated bytes |
| --- | --- | --- | --- |
| Deciding, on a warm leader | 0.000 | 2.3 to 3.8 | 1,760 |
| Applying, on the leader or a follower without indexes | 0 | 0.6 to 0.7 | 440 |
| Applying, on a successor with indexes | 0 | 1.9 to 2.2 | 1,200 |
| Mirrors, on three replicas | 0 | 1.3 to 1.7 | 570 |
| Deciding, on a leader without indexes | 0.46 | 70 to 83 | 55,000 |
| The later flush, on each replica | 0.005 | about 5 | 2,250 |

A load of an index took 140 µs with the store in the page cache, and 58% of that was RocksDB's scan. An index has 3,769 bytes on average.

## Options

| Option | Outcome |
| --- | --- |
| **Indexes on all replicas, in two thirds of the cache** | Built. They need 2.8 of its 4.8 GB at full size, where blocks and states had used about 1.7. At scale 0.03 with a proportional heap, all 89,735 fit. |
| A stored row for each index | Not built. Each flush would rewrite 3.8 KB for a patient instead of adding about 0.6, and the rows would take 2.8 GB of a node's disk. |
| A faster load | The part outside RocksDB is 42%, so no load reaches the cost of a warm decision. Packed keys saved a sixth of its allocation. |
| A log of stamps instead of a table, or stamps of two words | Not built. They were estimated to save 25 to 30% of the memory, because the hashes of the field and the author remain. |
| Warming the target of a planned transfer | Not needed, except for a node that has just started. |

Keeping every follower's indexes current would have tripled the cost of applying. A follower now leaves its writes in the team's segment, and adds them to an index before a flush or its first decision.

| For each queued write | CPU, µs | Allocated bytes |
| --- | --- | --- |
| Applying, on a follower with indexes | 0.6 to 0.8 | 410 |
| Deciding, in a new leader's first round, with 8 writes to add for each patient | 8.0 | 5,500 |
| The same in its second round | 3.0 | 2,000 |

A full-size node's segments hold about three writes for each patient. A follower's [postponed entries](../docs/internals/replication.md) of at most 4 MiB now take about 40 ms to apply, by these figures.

**Wrong first version:** the capture of a flush updated the indexes. At 1.1 µs for each entry, a flush of 4 MiB would stall the state thread for 30 ms, and that of a sweep for longer.
The updates now run in short tasks while the checkpoint is written.

## Long histories

Keys are kept for 14 days, and indexes with all of them would fill the cache with the leaders' alone. An index now drops its oldest quarter when that is five days older than its newest key.
This has only a unit test: the benchmark compresses time, so `steady-state.yaml` has no old keys, and its followers still lose their indexes.

## Cheaper writes

The shares are of 19.2 CPU-seconds for deciding, prefetching and applying, in a profile of three servers with the full load before these changes. They are what each change addresses. Only the sum was measured afterwards.

| Change | Share |
| --- | --- |
| Followers do not update indexes | 10% |
| The location of an index's tables is prefetched with its copy | 5% |
| The listing of held writes is not prefetched while all of it is in memory | 4% |
| A write without whole records builds no list of them | 3% |
| A resize rehashes on the heap | 2% |
| The log's fingerprint reuses the hashes of the patients | 2% |
| A key stays packed, and is parsed once | 1%, and part of each flush, fold and load |

Allocation for each queued write on three replicas fell from 4,430 to 3,130 bytes. **The target of half the CPU time is missed.** The rest is mostly cache misses: a decision touches about 16 lines, and applying about 6 on each replica.

Not built:

- About 0.5% of the writes need their patient's image, and their whole push is then decided twice. Keeping the first decisions would save about 3% of these seconds.
- Followers create a result for each write only to add it to the digest, which takes 2%.

## Left

A restarted node is still cold, and a cold decision still scans all rows of its patient. That is not what limits `restart-all.yaml`. In the first 35 s after the restart, at scale 0.03 with one core for each server,
loads of indexes took 3.5 of 79 CPU-seconds. The compilers took 26, the main thread 11, and loading the partitions 5.
