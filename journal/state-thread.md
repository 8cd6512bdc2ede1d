# What limits the storm on separate machines

## Problem

The earlier profiles were flat, and suggested that the storm needs less CPU time everywhere. They also showed 5 to 7 idle cores of 48
while every queue was full. `/proc/PID/task/TID/schedstat` explained that. In the first 15 s of a storm, the state thread ran for 0.53
to 0.71 of the time and waited for a core for 0.24 to 0.40. It was saturated, although it never showed more than 0.7 cores. Page builds
waited up to 30 s for a window of 16, because each build returns through that thread, so the workers had nothing to do. The compiler and
compaction filled the gap, which made the machines look busy.

All runs are single runs with TLS on 12 servers and 20 generator machines, each with 4 cores. The hypervisor took 2.6 to 6 of the
servers' cores in a storm, and that share changed between runs, so differences of 3 s are noise.

## Full size, before these changes

| Build | Outcome |
| --- | --- |
| 0.2.0, 64 partitions, straight after loading | The push livelock, which had been seen only after a restart. One generator had 95% of its tablets current after 417 s. Stopped. |
| Segments, word blocks and the first push admission (`8a99190`) | One generator had 99% current after about 87 s. A sweep had begun, and one machine lost 1.25 cores to the hypervisor while loading. The fastest node finished after 22 s and the slowest after over 100 s. Stopped before the check. |

In that second run, checkpoints fell from 4.4 to 0.6 cores in the first 15 s. Workers took 2.1 cores then, and 7.3 were idle.

## Experiments

A full-size run takes 25 minutes, so these used a smaller storm that repeats in 3: all 40,000 tablets and 25,000 writes/s, 45 million
records, 25 hours of backlog, tablets offline for 8 to 24 hours, 3.8 million queued writes and 34 GB of pages. Each started from the
same saved data with 10 GiB heaps, about 100 s after the servers. Rows 1, 8 and 9 were checked and had zero violations. The others were stopped,
and their figures are interpolated from progress lines, which overstates p99 by about 1.5 s.

| # | Change | Catch-up p50; p99, s | 99% of queued writes, s |
| --- | --- | --- | --- |
| 1 | None | 21.1; 44.7 | |
| 2 | Workers in `SCHED_IDLE`, HTTP at niceness 7, 64 page builds, a bulk slice of 3 ms, no compiler traps | 14.0; 36.0 | 33.5 |
| 3 | As 2, with a core for the state thread alone, a slice of 2 ms and an egress window of 1 MiB | 15.5; 37.0 | 35.5 |
| 4 | As 3 without the core, a slice of 1 ms, and batching (below) | 13.0; 34.0 | 26.5 |
| 5 | As 4, with a thread for the peer sockets | 14.0; 36.5 | 27.5 |
| 6 | As 5, without batching, and workers at niceness 14 | 15.0; over 38 | 35.5 |
| 7 | As 4, workers at niceness 14, and [moved readers](moving-readers.md) | 15.5; 29.5 | 27.0 |
| 8 | As 7, with batching by CPU load and none in HTTP, HTTP at niceness 5 and workers at 11 | 13.4; 27.6 | 26.5 |
| 9 | As 8, with at most 320 KiB of bulk writes instead of 1 MiB | 12.5; 28.6 | |

Live write p99 was 3.2, 2.2 and 0.9 s in rows 1, 8 and 9, and revoke p99 5.0, 4.2 and 1.8 s, so the smaller limit stays. As a fixed
maximum, it failed the test of a backlog behind commits of 100 ms, so it applies only while live writes take over 150 ms.
Row 2's five changes were measured only together, and so was the egress window. Without traps, the compiler took 2.7 instead of 4.4 cores in
the first 15 s (rows 3 and 1).

## Batching

Under the live load alone, three processes at niceness 5 on each server took whatever CPU time was left. Each setting ran for 8 s.

| Loop iteration; sync; peer frames; HTTP loop, ms | Cores left, of 48 | Packets/s per node | Mean push, ms |
| --- | --- | --- | --- |
| 1; 3; 0; 0, three times | 18.7, 19.0, 19.4 | 13,500 to 14,000 | 45 to 50 |
| 1; 8; 0; 0 | 19.0 | 13,500 | 65 |
| 1; 3; 3; 0 | 19.5 | 12,500 | 71 |
| 1; 3; 0; 4 | 18.5 | 14,300 | 60 |
| 4; 8; 0; 4 | 19.1 | 14,000 | 58 |
| 1; 8; 4; 0 | 20.0 | 12,300 | 61 |
| 4; 12; 6; 4 | 21.1 | 12,200 | 70 |

Only an interval between peer frames saves packets. It costs latency, so it grows from 0 to 5 ms as the machine goes from 50 to 75% busy,
and applies only to a node with many tasks. Pacing the HTTP loops saved 0.35 of their cores and left no more for other work, so it is not built.

## Rejected

| Option | Result |
| --- | --- |
| A core for the state thread alone | It still waited for 0.23 to 0.34 of the time. The probable cause is the machine's network tunnel, which has niceness -10. |
| A thread for the peer sockets, in the commit "Give the peer sockets a thread of their own", which the next one removes | The guess was that each send wakes the tunnel on the sender's core. The state thread fell from 7.3 to 6.8 cores, the new one took 1.0, and the waiting did not change. |
| A longer slice for bulk tasks | Pulls then never waited, and the pushes of the slowest node took longer. A reader can move to a follower, and a push cannot. |
| `SCHED_IDLE` for workers | No better than niceness, and `/metrics` timed out. Any other process on the machine would stop them. |
| Plain X25519 instead of the hybrid key exchange | Not tried. The hybrid's share is under 2% of the samples, and patient data stays sensitive for decades. |

## Full size

Each ran straight after loading, with 12 GiB heaps, and had zero violations.

| # | Build, seed | Catch-up p50; p99, s | Push step p99, s | Live write p99, s | Revoke p99, s | Server CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| A | Shortly before `f9d42ff`, 701 | 15.2; 42.1 | 34.7 | 0.83 | 3.1 | 2,125 |
| B | `9bdea91`, 702 | 16.7; 49.7 | 42.8 | 1.01 | 3.3 | 2,280 |

B gave the loads of a bulk write priority over page builds, and returned them to the state thread as urgent tasks. The guess was that
a push which waits behind pages holds the node's limit for nothing. It showed no gain, so `92c388f` removes it.
A run of that commit with seed 702 was started, but its result was lost with the machines. The effect of the priority alone is therefore unknown.

In the wave, checkpoints and compaction took 6.0 cores in A and 6.9 in B, against the requirement of 1.5. Segments made a checkpoint
cheaper, but that has not removed this cost at full size. The collector took about 1.5 cores in A's storm, against 1.

## Left

The state thread still limits the push step, which is most of the catch-up time. A node that leads 6 of the 64 partitions instead of 5
finishes its pushes 5 to 8 s later. The next step is more than one state thread per node.
