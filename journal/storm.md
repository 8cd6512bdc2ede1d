# Tuning the storm

## Problem

Near `baseline`, the reference storm at scale 0.125 had a p99 of 48 s and cost 337 CPU-seconds ([baseline.md](baseline.md)).
[past-results.md](past-results.md#roofline) has the roofline, and [the manual](../docs/reference/performance.md) the current figures.

**Most runs below are single runs on a machine with a load average of 25 to 60 on 32 cores.** Similar builds varied from 55
to 91 CPU-seconds there. Only the factorial test at the end separates changes from noise, and it reversed two decisions
that single runs had supported. Every run that is quoted with a p99 had zero violations, except the first one on real machines,
whose checker still compared the order of fields.

## The apply path

A profile of loading put the time in `HashMap.getNode`, `String.equals` and the first instruction that touches each object:
cache misses, which cost about 300 ns on these virtual machines. The test was 75,000 patients in one partition, entries of 100
writes, and thread CPU over five rounds of 500,000 writes.

| Change | ns per write and replica |
| --- | --- |
| `baseline` | 3,500-4,300 |
| One journal buffer per partition, a prefetch pass over each entry, and no reference store unless a table grows | 2,450-3,100 |
| An open-addressing table of patient copies, and a prefetch in three short loops | 2,000-2,260 |

The three parts of the first change were not measured separately. `keys = finishInsert(keys)` had dirtied a card on every
write, although the array rarely changed; G1's refinement took 12% of a loading node's samples before and 3-4% after.
A checkpoint costs another 2,400-3,100 ns per write, so half of the buffer budget is now kept free and a storm needs none.

## Congestion collapse on a real network

On three 4-core machines at scale 0.0625, the p99 was 40 s while the servers were mostly idle after 17 s. One node counted
18,000 TCP timeouts: 800 connections had each started with a full initial window. `EgressWindow` limits the unacknowledged bytes
of all connections together. With it, a storm with 30% more bytes had a p99 of 22 s and no retries, limited by the one
generator's link. Windows of 1 MiB and 400 KB per thread gave 22.2 and 23.7 s.

Its first version let 10,000 stalled readers delay another tablet by 43 s, because their delayed acknowledgements filled the
window. Bytes now count only up to the peer's receive window, and for at most 30 round trips.

## Filtering after the wave

A wave removes about 10 patients from every team, which makes nearly every block stale. Filtering 30 million changes was 23% of the
storm's CPU, mostly compression.

- `CacheWarmer` filters blocks and builds gained states while no page waits. It does not finish in the 5 s between the wave and
  the storm, and each removal during the storm makes a team's blocks stale again. Its gain was not measured alone.
- zstd level 1 cuts filtering from 550-850 to 475 ns per change, for 1.5 more bytes ([feed-layout.md](feed-layout.md)).

## The JVM

The *short storm* has the tablets and live load of about scale 0.1 on the data of scale 0.0125, so that it loads in a minute:
3,750 tablets, 406,000 queued writes and 8 GB, on three servers of 2 cores. The JIT compiler took 32% of the first 8 s.

| Variant | Catch-up p99, s | Live write p99, ms | Server CPU, s |
| --- | --- | --- | --- |
| Before (other work shared the cores) | 17.4 | 719 | 74 |
| No uncommon traps (`PerMethodTrapLimit=0`) | 11.6 | 406 | 78 |
| The same with generational ZGC | 16.2 | 1,974 | 104 |
| Compiler and workers at niceness 8, one I/O thread at 3 | 12.7 | 400 | 89 |
| C1 only (other work shared the cores) | 47.6 | 14,975 | 237 |
| Inlining depth 5 | 16.7 | 1,484 | 103 |
| Inlining depth 7, two I/O threads, a 64 KiB bulk write window | 9.0 | 649 | 58 |
| Also zstd level 1, short time slices, spilling, a 96 KiB window | 7.5 | 298 | 55 |
| That with I/O threads at niceness 9 and the rest at 15 | 12.6 | 296 | 91 |
| That with the compiler at niceness 0 instead | 11.2 | 382 | 72 |

- **G1 against ZGC.** ZGC also lost at scale 0.0625 on one-core servers: 38 s, against 20 and 31 s for G1 on a later commit.
  Its concurrent work competes for cores that are already full. `-XX:-UseG1GC -XX:+UseZGC` selects it.
- **Wrong guess: deoptimization slows the state thread.** With frames annotated by tier, only 6% of its samples were in the
  interpreter or C1. Disabling uncommon traps also disabled intrinsics, and saved little compilation.

## Scheduling: a factorial test

Eleven 8-core machines ran 29 short storms (2,000 tablets, three one-core servers), with four switches in different combinations. The table
is a least-squares fit of the logarithms with a term for each machine. The standard errors are about 7%, 16% and 6%.

| Switch | Catch-up p99 | Live write p99 | Server CPU | Decision |
| --- | --- | --- | --- | --- |
| Bulk write window of 256 KiB, not 96 | x0.90 | x2.05 | x0.94 | 192 KiB |
| Spilling readers to followers | x1.02 | x1.27 | x1.06 | Kept, only for followers without waiting work |
| Short scheduler slices (`sched_setattr`) for the state, log and I/O threads | x1.13 | x0.96 | x1.13 | Removed; `0b2ce74` has it |
| I/O threads at niceness 3 | x1.40 | x1.93 | x1.03 | Removed |

- The last two were meant to protect live writes. Live writes pass through the I/O threads too, and the likely cost of short slices is
  smaller batches.
- **Leader-only against follower serving.** When all nodes are equally busy, spilling gains nothing, and a follower must build the
  blocks again. It is kept for a hot team on an otherwise idle cluster; that gain has not been measured.
- **The window is a real trade-off.** A live write commits behind the bulk writes in flight, so its latency is their number divided by
  the throughput, for each of up to three commits. At 96 KiB the reference storm's queues drained at 25,000 writes/s and set
  the p99 at 21 s, while live writes still had a p99 of 815 ms. No window tried, from 64 to 256 KiB, came near 100 ms, so the choice
  favors the catch-up.

The factorial test ran on `0a9bac2`, which held a push's admission until its mirrors had it. `ef8e634` releases it at the commit, so
the same window now admits more, and 192 KiB may be more than is needed.

## Other workloads

Scale 0.0625 on three one-core servers with 4 GiB each, one 8-core machine per run. The same reference workload gave 20 and 31 s on two
of these machines. Fixed costs, such as compilation, weigh twice as much as on two cores.

| Workload | p99 on `8f83873`, s | Live write p99, ms | p99 on `0b2ce74`, s | Live write p99, ms |
| --- | --- | --- | --- | --- |
| shift-change | | | 20.3, 30.9 | 1,762, 3,566 |
| server-lost | 32.6 | 1,495 | 25.8 | 2,208 |
| concentrated-storm | 18.0 | 295 | 33.9 | 273 |
| field-links | 33.2 | 1,504 | 22.3 | 1,006 |
| visit-bursts | 14.4 | 177 | 18.5 | 613 |
| large-payloads | 15.0 | 2,974 | 18.8 | 5,566 |
| hot-teams | | | 66.1 | 10,207 |
| full-resync | 146.7 | 298 | 135.9 | 886 |
| overload (3x) | 48.5 | 11,624 | stopped at 150 s, with 38 of 7,500 tablets left | |
| every-fault | 277.3 | 108,003 | | |

`0b2ce74` added the short slices, spilling, level 1 and the ordering of page builds. Its losses prompted the factorial test.
Grouping a team's resyncs, so that its states are built once, gained less than the noise.

## The profile after these steps

Samples of one server in the first 10 s of the reference storm at scale 0.125, on `0a9bac2`:

| Threads | Share | Largest items |
| --- | --- | --- |
| Workers | 28% | Compressing filtered blocks and states |
| State | 25% | Apply 8%; the rest is flat: Raft messages, routing, page planning |
| I/O and parsing | 26% | TLS handshakes and egress, small responses |
| JIT compiler | 11% | |
| Collector | 7% | Pauses of 12 to 60 ms, about three a second |
| Log | 3% | |

[storm-scheduling.md](storm-scheduling.md) and [heap.md](heap.md) continue from here.
