# Round trips of 50 ms between replicas

## Problem

Three mechanisms assumed a local network. The bulk limit shrank whenever live pushes took over 25 ms, which they then always do, so it stayed at 32 KiB until the
backlog reached 8 s. Snapshots and handoffs awaited each chunk.

## Changes

The figures are virtual time in the simulation, which has no CPU cost, so each is its change's gain by itself.

| Change | Test | Before | After |
| --- | --- | --- | --- |
| The latency target is at least 1.5 times the fastest recent commit. | 60 pushes of 75 KB beside live writes, round trip of 50 ms | 3.6 s | 1.2 s |
| A handoff sends four chunks at a time. | 43 chunks, round trip of 100 ms | 8.5 s | 2.1 s |
| A snapshot has four chunks in flight. | From the first of four chunks to the installation | 4 round trips | 1 |

A real storm showed no gain. With three servers of one core at scale 0.02, and about 50 ms from the benchmark's proxy, the catch-up p99 was 7.3 s before and 8.8 s after.
Each is one run with zero violations, on a machine with a load average of about 100, and the generator lagged by up to 1 s. The live write p50 of about 80 ms was also just
above the new target. A run on idle machines has to decide whether 1.5 is the right factor.

## The storm

The method is that of [queued-writes.md](queued-writes.md#method). The benchmark's proxy added 50 to 52 ms to each round trip between three nodes, from 16 s before the storm. The runs without a delay had no proxy.

| Build | Catch-up p99, s: without the delay | With it | Ratio of the medians | Idle CPU s with it | p99 of live write; revoke with it, medians in ms |
| --- | --- | --- | --- | --- | --- |
| `d4483e64`, the base is the fastest commit | 6.4, 6.2, 4.9 | 9.4, 9.3, 9.1 | 1.50 | 13 to 15 | 310; 696 |
| `d10cde08`, the base is the latency without a backlog | 9.7, 6.0, 6.8 | 7.5, 5.6, 5.8 | **0.85** | 1.5 to 3.3 | 447; 1,183 |

A ratio below 1 is noise: the first runs of the second row lost time to the hypervisor. The storm is limited by the CPU again, and live writes pay for that.

The first build remembered a commit from before the delay for up to a minute, so the test exaggerates its weakness on a network that is always slow. Every live write missed its target, and the limit drained the backlog in its 8 s.
`BulkLimit` now measures the base as the median of live pushes while nothing waits. That also covers slow disks and a busy node's batching, and needs no signal from the log. It replaces the first row of the next table.
The second row also has [the later proposals](sync-cycle.md#proposing-just-before-the-frames), and up to 32 uncommitted entries instead of 8. They were not measured separately.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| The base latency | The fastest live push: a refusal commits nothing, and takes no time. The fastest bulk command: in a storm all are slow, so the target would rise on a local network too. | The fastest log entry of any kind in 30 to 60 s. Below 17 ms, nothing changes. |
| Handoffs | A sliding window. The recipient ignores a chunk that is out of order, so the sender would have to rewind. | Batches, after each of which the recipient names the next chunk. |

The cost is memory: a snapshot holds 4 MiB instead of 1 at each end, and a live write can wait behind 1 MiB of a handoff instead of 256 KiB.
