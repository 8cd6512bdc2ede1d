# The scheduler

## Problem

In the full-size storm, threads waited for a core longer than they ran: state 163 s against 167, HTTP 264 against 162, and workers 462 against 118. Yet 3 to 6 of 48 cores were idle.
Live writes had a p99 of 0.5 to 1.2 s, and revokes of 1.2 to 1.5 s. Priorities were niceness, and reading the code showed five places where it did not do what was meant:

| Place | Effect |
| --- | --- |
| HTTP threads had niceness 5 | They were runnable for 85% of the storm, and got a third of a core each. They limited the pulls to 2.8 GB/s. |
| Workers had a fixed weight | They took 4 to 8 cores in the storm while almost no page waited for a build, so mostly for resyncs and background jobs. Beside another program they starved. |
| Short queries loaded their rows as catch-ups did | Team listings, reroutes and the steps of access changes waited behind page builds, at niceness 11. A poll could also join the queued build of a warmer. |
| Applying entries had 2 ms of each iteration, and so had admitting more | A saturated state thread filled the whole bulk window, and a live write waited behind it. |
| Every body above 4 KiB went to a thread of niceness 11 | A bulk push went there twice, and `/metrics` waited behind them. |

## Decision

`ClassQueues` has the rule for state threads, the one worker pool and the simulation: the highest class that has not used its share, or else the highest class.

| Choice | Reason |
| --- | --- |
| Strict priority with minimum shares, not proportional shares | An admitted write causes about three times its own time in later steps. With proportional shares, the queue of those steps grows whenever the weights are wrong. |
| Started work ranks above admission | A busy thread then admits bulk writes only as fast as it applies them, whatever the window. |
| Pushes rank above pulls on a state thread, and resyncs below both | A tablet pulls only after its push, and only a pull can move to another replica. Resyncs are under 1% of the tablets, so shortest-first shortens the p99. |
| HTTP threads do not yield to pushes | The link needs 8 to 10 s of a storm by itself, so it must not wait for the pushes' end. Not measured. |
| Workers yield when a loop with a backlog ran for under 80% of 15 ms | It needs no count of cores, and so covers the tunnel, the hypervisor and other programs. The machine's CPU load cannot tell a starved loop from busy workers. |
| Checkpoints, compactions and the warm-up keep their niceness | They run for seconds in native code or in threads of their own, where only the kernel can preempt them. |

## Measurements

Three servers with TLS, their warm-up and 16 partitions ran the reference storm with a sixth of its records and a tenth of its backlog, on an idle machine with 32 AMD EPYC cores. The variants of a group ran at the
same time on separate cores, with zero violations. "2 as 4" is a node with the threads of 4 cores on 2, which is about what the tunnel and the hypervisor leave at full size. **Each cell is one run.**

| Cores a server, scale | Variant | Catch-up p50; p99, s | p99 of live write; poll; revoke, ms | CPU; idle until the p99, s |
| --- | --- | --- | --- | --- |
| 1, 0.07 | Niceness | 3.5; 5.1 | 89; 4,078; 210 | 15.2; 0.1 |
| | **Classes** | 2.1; 4.2 | 111; 942; 236 | 12.2; 0.2 |
| | A loop per core | 3.4; 5.4 | 87; 3,533; 199 | 16.2; 0.0 |
| 2 as 4, 0.16, twice | Niceness | 6.3; 10.0 and 5.3; 9.6 | 223; 139; 460 and 127; 154; 405 | 42.5; 13.3 and 40.6; 13.6 |
| | **Classes** | 6.1; 10.0 and 5.5; 9.5 | 233; 152; 494 and 121; 134; 272 | 43.2; 13.1 and 40.7; 13.1 |
| | A loop per core | 6.0; 9.3 and 4.9; 8.4 | 257; 167; 471 and 126; 191; 418 | 39.9; 12.9 and 38.1; 10.1 |
| 4, 0.2, target of 100 ms | **Classes** | 4.7; 6.0 | 136; 276; 720 | 36.2; 32.7 |
| | A loop per core | 5.3; 6.9 | 191; 692; 498 | 45.5; 33.9 |
| 8, 0.2, one node, target of 100 ms | **Classes** | 2.6; 3.8 | 62; 537; 150 | 25.5; 4.7 |
| | A loop per core | 2.9; 3.7 | 63; 1,142; 133 | 24.8; 4.3 |

The classes helped on one core, and made no difference on two, where the bulk limit set the time (below). The generator was 96% busy in the runs on 4 cores, so it limited them.

On separate machines with 4 cores at scale 0.25, a build with this and other changes had a live write p50 of 100 ms and a p99 of 367 ms. Its processors were faster, so it shows no gain by itself. From 6 to 10 s, the state
threads were runnable for 85% of the time and got a third of a core each, while workers ran at their guaranteed shares and marking at a full thread's weight. Three values were changed after it, **without another run**:
the workers' shares are of half of the cores, marking has niceness 3, which restores its former share, and the bulk limit's target is 75 instead of 100 ms.

## A loop per core

The prototype had one shard for each core, and registered the client sockets with the shards' loops. Handshakes ran in the class of pushes, and pages in that of pulls. It saved 7% of the CPU time where it halved the number of threads on
two cores, and nothing elsewhere. Polls were slower in every run, probably because a new connection's handshake then waits for pushes. Twice as many shards also halve the memory of each, and spread five leaders less evenly. It was not kept.

## Why cores are idle

1. **The bulk limit aimed at 8 s.** It grew only while the median live write took under 25 ms, which batching alone exceeds, or while the backlog needed more than 8 s. In all six runs on two cores, the push step had a p99 of 6.8 to 7.9 s, with 20 to 25% of
   the cores idle. At full size, half of the servers finished their pushes at 12 s in three builds. With a target of 100 ms, the step took 3.3 s on 4 cores. The direct comparison on two cores exceeded its time limit, so **this gain is not measured alone.**
2. **Linux leaves short gaps.** A trace of `sched_switch` and `sched_wakeup` covered 3 s of one server in the run on 4 cores. Its cores were idle for 35% of the time: 22% with nothing to run, 8% while a thread was queued on another core, and 5% between a wake-up
   and the start of its thread. So 13% were idle while a thread waited, which is the size of the idle time at full size. Three fifths of all idle time was in gaps under 2 ms. Fewer wake-ups would shrink that, and more runnable threads would not.
3. **Not the collector.** At full size, its pauses took 2.5% of the time, with about one idle core.

## HTTP

The aim was a third less CPU time, and it was missed. On separate machines, the HTTP threads had 48 of 140 CPU-seconds: pages 19, handshakes 8, reading requests 9, and small responses 8. No user function had over 5%.

| Option | Finding | Decision |
| --- | --- | --- |
| Classify a push on the I/O thread | It saves one hand-over to a worker for each bulk push, and a live push above 4 KiB waits for none. Not measured alone. | Kept |
| X25519 instead of the hybrid key exchange | 156 instead of 249 µs for a handshake in memory, which is 4% of the HTTP time | No: patient data stays sensitive for decades. |
| Resumption | It saves only the signature. The key exchange is 70% of a handshake, and remains. | No |
| Copy and encrypt one record at a time, past Netty's TLS handler | Medians of 580 instead of 680 µs per MB in four rounds on a busy machine, which is about 3% | Not built |
| Encrypt from the cache without a copy | 490 µs per MB, or 5%. The native call would read memory that only a pin protects. | Not built |

A later profile of one such server, with 1,268 samples of the first 20 s of a storm, was as flat: sending pages 22%, TLS handshakes 18% (the hybrid key exchange 12%), small responses 15%, and parsing and admitting requests 15%.
Across those, `send` had 12%, the copy of a page 6%, encryption 3% and `TCP_INFO` 2%. Removing any one of the last three would save about 1% of a server's CPU time, so none was attempted.
