# The write-ahead log

## Problem

64 groups take 25,000 entries/s, and the disk does at most about 10,000 syncs/s. A single-write push on three
replicas should cost under half of an unreplicated PostgreSQL insert, which was measured at 256 µs of CPU. Purged
data must also leave the log's files.

## Decisions

| Decision | Alternative | Reason |
| --- | --- | --- |
| One log for all groups | A log per group | One sync covers every group. The price is that an erasure compacts all groups. |
| Syncs on their own thread | On the state thread | A slow disk would stop heartbeats and reads. Messages that depend on a record wait for its sync. |
| Apply only what is on the local disk | Apply at commit | The state is then never ahead of the log after a power loss. A leader with a slow disk is slow, so it hands over if one write takes 2 s. |
| One batch in flight | Overlapping syncs | An invalid batch with nothing valid after it is a torn write, and anything else is damage. |
| Keep 20 B per applied entry, and read payloads back from the files | Keep entries in the heap | 90 s at 25,000 entries/s is 45 MB and not 700 MB. |
| Delete the oldest file, and flush only state that depends on it | Snapshot each group by entry count | At most one forced flush per 256 MiB of log. [The replay bound](restart.md) flushes sooner. |
| Cut the log at damage | Skip the damaged record | The record's group is unknown. A cut log is an old disk, which the [restart guard](restart-guard.md) handles. |

A group without a quorum would pin the oldest file with its uncommitted entries. After 5 s they are copied forward.

## CPU per entry

`ReplicationBenchmark`: three processes on 4 vCPUs, 64 groups, 25,000 entries/s of 300 B submitted from another
thread, real sockets and syncs, 25 s of warm-up. Other work overloaded the machine and its disk. One binary
varied from 0.52 to 0.71 cores, and used *less* when the disk was slow, because its batches grew. Each figure is
the mean of the three nodes in one run.

| Variant | Cores per node | Syncs/s | p50, ms |
| --- | --- | --- | --- |
| First version | 0.54, 0.71 | 490, 930 | 5.2, 2.7 |
| A alone: entries leave when the leader's own write starts | 0.44, 0.61 | 340, 820 | 10.2, 3.7 |
| B alone: 3 ms between syncs while several groups write | 0.66, 0.50 | 260, 250 | 5.5, 6.2 |
| C alone: above 4,000 tasks/s the state thread polls every 1 ms and is not woken | 0.46, 0.64 | 430, 640 | 6.5, 4.3 |
| B and C | 0.60, 0.62 | 280, 300 | 4.4, 3.8 |
| A, B and C | 0.53 | 300 | 4.6 |

A gained about 0.1 cores and C about 0.07 in both rounds. B's own gain in CPU is below the noise; it stays because
it cuts the syncs by half or more on a disk that the store shares. An interval of 5 ms doubled the median latency
and gained nothing.

The profile then showed followers handling a separate commit notice for most entries. Change D sends a notice only
after 20 ms, and only if no entry has carried the index. D was not measured alone. Alternating runs:

| | Cores per node | CPU per entry, 3 replicas | p50, ms |
| --- | --- | --- | --- |
| First version | 0.60, 0.52, 0.70 | 62 to 84 µs | 3.1, 3.6, 1.8 |
| A, B, C and D | 0.42, 0.39, 0.33 | 39 to 50 µs | 6.6, 6.8, 6.4 |
| The same with transparent huge pages | 0.28, 0.41, 0.42 | 34 to 50 µs | 6.6, 4.8, 6.8 |

The trade is about 37% less CPU for 4 ms of median latency. The storm is bound by CPU, so CPU won. Huge pages made
no difference that these runs could show.

Before D, the state thread used 0.39 cores in 1,300 wake-ups per second, and the log thread 0.12 cores, or 400 µs
per sync. A wrong guess was that copies and checksums matter: they are under 3% of the state thread's samples.
Context switches were the largest item, followed by short methods that are the first to touch a group's objects,
which suggests cache misses. Direct I/O for the log, and bypassing the library's message objects on followers
(at most 13% of the state thread), have not been tried.

Entries of 64 KiB at 98 MB/s cost 0.56 cores per node. 64 idle groups cost 0.03 cores. 1,024 idle groups on each
of three nodes cost 0.05, 0.09 and 0.24 cores in a single run, in which leaders had been moved shortly before.
