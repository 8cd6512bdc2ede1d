# Physical erasure

## Problem

After the fence, a purged value is still in Raft logs, outboxes, feed blocks of current and former teams, old
versions of rows, snapshot transfers and caches. The status `erased` must mean that all of those are gone, on
nodes that crash, return and exchange replicas meanwhile. [docs/erasure.md](../docs/erasure.md) has the result.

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

## Sweeps under load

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

- **The target is missed at scale 0.125.** Run 4 is the least disturbed run at that scale: its p99 was 17 ms after
  the sweep, and 45 to 143 ms in the 10-second windows of the sweep. Each node used 1.2 of its 2 cores (0.8 before)
  and wrote 9.1 to 10.3 GiB, together about 440 MiB/s to the one disk that also takes the logs' fsyncs. Run 3 wrote
  130 to 180 MiB/s and met the target, so the disk is the likely cause. That is not verified.
- The pause limits a sweep's share of time, not its bytes per second. The next step is a rate limit on flushes and
  compactions during a sweep, which used 67 s of its hour. It has not been tried.
- Runs 1 and 2 each miss it once, and their p99 without a sweep varies by a factor of 10 or more between 10-second windows.
  They show that a sweep slows down on busy cores, where compaction has the lowest priority.
- Run 1 flushed before each partition's compaction; see [storage-engine.md](storage-engine.md). Its `write_bytes`
  suggested 27 GiB per sweep, but that counter also grew by 100 MiB/s without a sweep. By `wchar`, run 2 wrote 6.6 to
  9.0 GiB per node for a store of 3.9 GiB.
- In runs 2 and 3, write p99 reached 2.5 and 3.7 s during the first batch of purge calls, before any sweep. During the
  second batch of run 3 it was 58 ms, and during the only batch of run 4, 64 ms. The cause was not found.
- Not measured: a sweep at full customer size, during a storm, or with other pause factors.
