# Physical erasure

## Problem

After the fence, a purged value is still in Raft logs, outboxes, feed blocks of current and former teams, old
versions of rows, snapshot transfers and caches. The status `erased` must mean that all of those are gone, on
nodes that crash, return and exchange replicas meanwhile. [docs/operations/erasure.md](../docs/operations/erasure.md) has the result.

## One sweep for the whole cluster

| Option | Verdict |
| --- | --- |
| Each purge tracks the replicas that held its data | Rejected without building it. Replicas move and all groups of a node share one log, so the exact set needs a durable history of placements. A nightly batch reaches every node anyway. |
| A key per patient, destroyed by the purge | Rejected without building it. Blocks mix patients and are sent as they are stored, and the keys would need this same erasure. |
| A replicated command that rewrites a partition's blocks in one checkpoint | The first code did this. At full size, a partition has about 700 MB of blocks (estimated), which is too much for one atomic batch. |
| Every node takes part, and each replica rewrites 8 blocks at a time at its own pace | Chosen. Blocks are a local representation, so no agreement is needed. |

The only durable state is the stage of each purge. The leader of partition 0 coordinates from memory. Its
successor finds purges in stage `SWEEPING` and starts again, and a node that restarts repeats its work.

Every log is erased, but only the stores of the patient's directory and teams are compacted, and only those
teams' blocks are rewritten. Key ranges finer than a partition would gain little: see
[storage-engine.md](storage-engine.md).

## A report can become false

A node that has reported can receive a replica or a snapshot from a node that has not. Each node therefore has a
generation that changes on those events and discards its report. The coordinator accepts reports only if the
next poll finds the same generations on all nodes, so that there was an instant at which no node had the data.

## Purged values come back by themselves

While the marker test was being written, the client's code showed that it pushes each held write again every
hour to learn its outcome. The home refuses it as `purged`, but only after the command is in the log. Retried
imports do the same. The simulation then found a third source in 0.2% of its seeds: a delayed duplicate of an
outbox delivery.

The first answer was to erase every log entry after 40 minutes. That left `erased` false for that long, and it
would have sent a node that was down at that moment to snapshots. Now `CommandRedaction` removes such values just
before the leader proposes the command, and the timer is gone. Redaction runs after the admission queue for bulk
writes, because a purge and its sweep can overtake a command that waits there. As a side effect, a mirror no
longer logs the operations of the writes that it forwards.

## Audit trail and device confirmations

- Audit events are rows of the partition that made the change, so they commit with it. Only the unwritten ones
  are in memory. A merged page of 10,000 events would have made each of 64 partitions send 10,000, so each now
  sends about twice its share and the page ends at the first possible gap.
- A pull costs two hash lookups and at most one append to a buffer. Each replica commits its buffer every 2
  seconds, and skips pulls that confirm nothing new within 5 minutes.
- A page that was written to a socket is no confirmation, and neither is a pull without a cursor from a known
  device: the device keeps its old copy if the answer is lost.

## Do the tests detect a missing step?

Each step was removed in turn, and the simulated disks were searched when a purge was reported as `erased`. The
seeds are those of a random-fault test that the main simulation's erasure check has since replaced.

| Removed | Result |
| --- | --- |
| Erasure of the log | 52 of 60 seeds fail, and every case of `ErasureTest` |
| Rewriting of feed blocks | 60 of 60 seeds fail |
| Compaction of the store | 60 of 60 seeds fail |
| Resumption by a new coordinator | 54 of 60 seeds fail, and one case of `ErasureTest` |
| Trimming of outboxes | 0 of 60 at first. With the purge directly after the writes, 118 of 150 fail, and one case of `ErasureTest`. |
| Generations | 0 of 150 seeds fail. A case of `ErasureTest` that moves a replica during a sweep fails. |
| The second poll; the cancellation of exports; the compaction of the directory's store | **Not detected** in 150 seeds each. These rest on reasoning alone. |

The scanner's first version also searched the raw bytes of zstd frames, whose literals spelled markers that no
value contained. It now searches only their decompressed content.

The main simulation found one bug in the sweep, in 1 of 15,000 seeds. A block that was truncated between the scrub's
checkpoint and its batch was skipped, although its deletion was not yet written. A scrub now ends with a checkpoint.

## First sweeps under load, on one machine

The load was `workloads/purge-batches.yaml` on three servers with TLS, with a third of the reference backlog.
Each batch had 3,000 purges in 10 s, and a script started the sweeps. A temporary patch made the generator write out
every live write's latency, so that percentiles cover exactly the time of a sweep. Other builds and benchmarks shared
the machine and its disk.

| Run | Scale, cores per server | Cores | Sweep | Write p99 before | Write p99 during |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.125, 2 | shared with other work | 144 s | 123 ms | 152 ms |
| 1 | | | two sweeps merged; over 240 s | 150 ms | 702 ms and more |
| 2 | 0.125, 2 | 3 of 7 saturated by other work | 275 s | 2,128 ms | 580 ms |
| 2 | | | 255 s | 107 ms | 227 ms |
| 3 | 0.0625, 1 | otherwise idle at the start | 81 s | 36 ms | 39 ms |
| 3 | | | 63 s | 28 ms | 38 ms |
| 4 | 0.125, 2 | no other work assigned | 67 s | 22 ms | **90 ms** |

Every run had zero violations and no team-wide resync. The target is at most twice the p99.

Runs 1, 2 and 4 miss it. Run 4 wrote about 440 MiB/s to the one disk, so the disk was the suspect. That guess was mostly
wrong: with a disk for each node, compaction was one of four causes. In runs 2 and 3, write p99 reached 2.5 and 3.7 s during the
first batch of purge calls, before any sweep.

## What delays writes

Each server had its own virtual machine with 2 cores and 8 GiB, and the whole reference backlog at scale 0.125 (a store of
7 GiB). The live load and the machines' network tunnels kept 55 to 90% of the cores busy, and the machines differed in speed.
A sampler recorded each thread's CPU time, GC pauses and disk counters every second, and the generator wrote out each write's
latency. Without purges, p99 was about 40 ms. Ranges are over windows of 5 or 10 s.

| Cause | Write p99 | Change | Write p99 after it |
| --- | --- | --- | --- |
| 3,000 purge calls at once. Each needs several commits and fences in the queues of live writes, and the cores saturate. | 557 ms for 6 s | Admission at the directory's leader: the next starts after the last, or after 25 ms | 33 to 98 ms for 27 s |
| Erasing the log checkpoints all 64 replicas at once, with GC pauses of 100 ms. | 103 to 557 ms; slowest write 1,085 ms | First checkpoint them one at a time | 63 to 173 ms; 399 ms |
| | | Also sync those checkpoints, so that the log needs no further ones | at most 77 ms; 200 ms |
| The cache warmer filters every block again, on both workers. | 59 to 92 ms; about 400 ms on the slowest machines | 16 builds per pass for teams that had only purges | 38 to 69 ms, during the sweep |
| Compaction at 100 to 190 MiB/s leaves no idle CPU, although its thread has the lowest priority. | 42 to 126 ms | A [limit on its reads](storage-engine.md#rate-of-compactions) | 26 to 58 ms |
| Rewriting blocks, with a pause as long as each job | 41 to 58 ms | A pause twice as long | No measurable gain |

The first row probably explains the 3 s on the overloaded machine, which was not measured again.

Tried and dropped:

- Two purges at a time at the receiving node gave 46 to 110 ms for 27 s, but took 92 s on the slowest machines. A batch
  call arrives at one node, so it would have had a third of that rate.
- Pauses six times as long, with 2 blocks per job, gave 39 to 62 ms in the first 100 s: no better than the shorter pauses.

Throttling made the sweep 2.3 times as long. To keep large stores within the hour, the pauses end after 15 minutes, and the
compaction rate grows with the store. No run reached either bound.

### Every run

The p99 covers the time from the first purge until the last was `erased`, against the 60 or 90 s before. Runs 1 to 6
derive from `b8c8fe8` or its parent. Runs 1 to 5 restarted from a loaded copy, with the automatic sweep postponed so that the backlog's
purges would not start one. An early run on the slowest machines and one with longer pauses only tried the settings above.

| Run | Build | Time to `erased` | Write p99 before, during | Result |
| --- | --- | --- | --- | --- |
| 1 | No throttling | 339 s, with 50 s before the sweep | 47 ms, 79 ms | Stopped before its check. The p99 was 27 ms after the sweep. |
| 2 | All changes but the sync | 673 s | 43.6 ms, 52.8 ms | 0 violations |
| 3 | The same | 871 s | 41.1 ms, 46.1 ms | 0 violations. One node stalled for 310 s; until then the p99 was 49.4 ms. |
| 4 | The same, on the slowest machines | over 1,637 s | 268 ms, 273 ms | Unfinished when the machines were released. One node was under 15% idle. |
| 5 | All changes, and Bloom filters | 691 s | 38.8 ms, 39.1 ms | 0 violations |
| 6 | That of run 2, freshly loaded | over 1,048 s | unknown | A node appears to have stalled, and a script's timeout ended the generator. |
| 7 | `bceefa1`, freshly loaded | over 781 s | unknown | A node was stalled when the machines were released. |
| 8 | `8b0f954`, freshly loaded | 492 s | 31.7 ms, 55.7 ms | 0 violations. This build had long mixed collector pauses in other runs. |
| 9 | `538bd65`, freshly loaded | 618 s | 30.1 ms, 35.8 ms | 0 violations |
| 10 | The same | 671 s | 29.3 ms, 35.2 ms | 0 violations |
| 11 | The same, on slower machines | 763 s | 47.7 ms, 47.6 ms | 0 violations |

The stalls were an older [bug in the store](storage-engine.md#bugs). A test covers its fix, which runs 8 to 11 have. The p99 falls
while a server warms up, as run 1 shows, so these ratios are somewhat optimistic. Against 27 ms, runs 2, 3 and 5 give 1.96, 1.71 and 1.45.
Against their best 5 s before the purges, runs 9 to 11 give 1.5, 1.8 and 1.4.

Not measured: a sweep at full customer size, or during a storm.

After these runs, every compaction of the log was limited to two groups at a time, and to a sync alone if the last checkpoint
suffices. Its effect on latency and on loading is not measured.

## Sweeps under continuous faults

Two histories on four nodes had a kill, wipe, drain or replacement every 5 to 20 s, and no sweep ended for 155 and 170 s. The logs show no defect.
Each logged wait named a replica that was starting, stopped, behind or receiving a snapshot. The four sweeps that ended took 3 to 9 s from their last start.

A sweep needs one moment in which no participant has the data, so all must be up and keep their replicas between two polls. A restarted node repeats its part, because its disk may be an older one.
At full size a sweep takes minutes, so a node that restarts more often than that holds it back until it is removed. The purge's status names such nodes.

## Bytes written by the log

Each server's `write_bytes` in `/proc` grew by 100 MiB/s at only 3,125 writes/s. The log wrote 1 MiB of zeros ahead in one call,
Linux 7.3 cached that in large folios, and it counts a whole folio whenever one becomes dirty. The device never saw those bytes.
A script appended 2,000 bytes and synced 3,000 times on ext4, twice on each of three machines:

| Size of each write of zeros | `write_bytes` per sync | Written to the device | CPU per sync |
| --- | --- | --- | --- |
| 1 MiB | 313 to 337 KiB | 8.2 KiB | 69 to 98 µs |
| 128 KiB | 47 KiB | 8.2 KiB | 59 to 105 µs |
| **16 KiB** | 10 KiB | 8.2 KiB | 54 to 98 µs |
| 4 KiB | 8 KiB | 8.3 KiB | 56 to 106 µs |

With 16 KiB, a server's counter and its device both show 3 MiB/s. The mean CPU time per sync fell by 10%.
