# One frame for each peer and sync

## Problem

At full size, the live load alone took about 8.5 cores in the state and HTTP threads, and 7 to 9 in the kernel and the tunnel. The servers sent 82,000 packets a second.

## What a live write costs

12 processes on one idle 32-core machine, with 64 partitions, two shards, TLS, 25,000 writes/s and 1,667 polls/s, for 12 s after 35 s of load. Packets are TCP segments from `ss`, and CPU time and
context switches are from `schedstat`. "Busy" nodes were told that the machine is 75% loaded. Every run had zero violations.

| For each write, before these changes | Not busy | Busy, two runs |
| --- | --- | --- |
| Responses; pure TCP acknowledgements to tablets; segments from tablets | 1.16; 0.05; 1.96 | 1.16; 0.55; 1.59 |
| Frames to peers; pure TCP acknowledgements to peers | 1.49; 0.34 | 0.97; 0.23 |
| CPU of the state threads; HTTP; the log writer, µs | 248; 129; 24 | 183; 113; 17 |
| Context switches of the same threads | 1.67; 0.92; 0.45 | 1.18; 0.66; 0.30 |
| Latency p50; p99, ms | 17; 50 | 36; 97 |

One busy node sent these messages in a second, in 2,280 frames: 940 appends with 1,270 entries, 910 acknowledgements, 610 heartbeats and as many responses, 145 deliveries to mirrors,
125 reads of a user's teams, 90 forwarded pushes, 32 digest requests, 10 link probes and 410 responses. Most heartbeats confirm the reads of polls. No follower needed a lease.

So no kind of message is worth removing: all share frames already, commit indexes travel with appends, and only a write through a mirror is forwarded. The number of frames is what counts.

## Causes

1. A busy node synced every 10 ms and sent frames every 5 ms, on separate timers. An entry waited for both at its leader, and its acknowledgement for both at the follower.
2. A node batched only from 3,000 tasks a second, and the reference load has about 2,700 (estimate). It therefore switched between both modes. A one-core node of 120, with 208 writes/s, never batched, although it had no idle time.

## Decision

A busy node still syncs every 10 ms, and sends its frames when all shards have handled that sync. The leader's sync no longer overlaps the followers', which costs about 2 ms, but two waits are gone.
The cycle needs only a busy machine and three groups in one batch, so it also covers small nodes, and never a single writer. The loops batch from 1,500 tasks a second.

Simulated with an interval of 15 ms, 25,000 writes/s, 5% of them mirrored, random placement and up to 2.5 ms of delay:

| Nodes | Frames for each write, before; after | Latency p50, ms | Latency p99, ms |
| --- | --- | --- | --- |
| 12 | 0.53; 0.33 | 25; 23 | 69; 72 |
| 72 | 3.03; 2.30 | 21; 20 | 58; 68 |

The simulated loops do not pace their iterations, and their nodes always count as busy. The p99 is that of mirrored writes, whose calls wait 7.5 ms for a frame instead of 2.5. [Copysets](copysets.md) remove more frames.

## The interval

The first version had 15 ms, and still batched only from 3,000 tasks a second. One run like the first table's, with four peers for each node, had 0.64 frames and 0.16 pure acknowledgements for each write, 162 µs in the state threads, and a p50 and p99 of 32 and 90 ms.

One storm on three separate machines had 15 ms, the lower threshold, and changes to the scheduler and the stores. The kernel took 1.6 cores under the live load instead of 1.7, and the live writes' p50 rose from 77 to 100 ms.
The cause was not isolated. Latency is the requirement that is not met, so the interval is 10 ms, which halves the frames and keeps the rate of syncs. That setting has not been timed on processes.

## What stands in the way

The kernel and the tunnel took 0.7 to 0.8 cores on each server of a cluster of three, as on one of twelve. So tablets' packets cause most of that: a request, its response and about one pure acknowledgement.
Linux acknowledges a request after 40 ms without a response, and has no setting for a longer delay. A faster response saves that packet, but the tablets then sent as many more (first table).

The real machines' profile is flat apart from context switches, which have 14% of the state threads and 12% of HTTP. Frames have 10% of the state threads, deciding 13%, and applying on three replicas 18%.

## Proposing just before the frames

A command still waited three times at its leader: up to 20 ms to share an entry, for the start of the next sync, and for that sync's end. A leader now proposes its waiting commands when a sync ends, and the entry leaves in the frames that follow.
Its own sync runs in the next cycle, beside the followers'. A group thus has one entry in a cycle, and the log writer waits for no shard.

The method is that of [queued-writes.md](queued-writes.md#method). The three variants ran at the same time, and the first run lost 5% of its cores to the hypervisor.

| Variant | Catch-up p99, s | Live write p50, ms | Its p99, ms | Revoke p50, ms |
| --- | --- | --- | --- | --- |
| Before | 7.9, 6.3, 7.5 | 91, 72, 82 | 305, 274, 331 | 395, 299, 379 |
| **After** | 9.7, 6.0, 6.8 | 67, 73, 72 | 409, 279, 292 | 276, 345, 311 |
| Also polling sockets and timers after 1.5 ms of bulk tasks instead of 5; not kept | 8.5, 6.1, 6.6 | 73, 66, 72 | 278, 242, 297 | 336, 269, 326 |

The gain in a storm is within the noise, probably because the bulk limit grows until the median is at its target again. At full size, the live writes' p50 in the wave before the storm was 33 to 38 ms, and their p99 95 to 127 ms.
Earlier builds had 61 and 230 ms, on other machines and without other changes. The simulation passed 120 seeds with the cycle forced on; its ordinary seeds never use the cycle.

## Not built

| Option | Reason |
| --- | --- |
| Passing frames to other shards without waking them | About 3% of the state threads' time (estimate), for 2.5 ms on each hop |
