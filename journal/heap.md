# The heap in a storm

## Problem

On `c7e3a97`, the collector's threads had 28% of a server's samples in the reference storm. A node allocated 600 MB/s, young pauses
reached 107 ms, and two of three nodes marked and compacted the old generation in the middle of the storm, with pauses of up to
134 ms. A live write has 100 ms in all. [storm-scheduling.md](storm-scheduling.md) describes the runs and their noise; each figure
here is from one run.

## Young collections

| Change | Effect |
| --- | --- |
| A bulk push waits for admission as its unparsed body. Before, all 551,000 mutations were parsed in the first seconds, and were then promoted as 4 million objects. | Together: 600 to 350 MB/s, and the longest young pause from 107 to 50 ms |
| Filtering a block reuses per-thread arrays. | |
| The cache evicts by second chance. Each hit in the LRU list had dirtied cards. | |
| Assignments share their team lists, which removes about 14 of 33 objects per patient. | A marking cycle from 4.4-5.5 s to 1.6-2.8 s |
| `MaxTenuringThreshold=0`, a young generation from 1% and a pause goal of 10 ms | A typical pause from 22 to 15 ms, and more of them |
| `AllocatePrefetchDistance=512` with a tenuring threshold of 2 | None; pauses were longer |

Run as root, the JVM had given its concurrent threads niceness -4, ahead of the state thread. They now have 0.

## Old collections

| Attempt | Mixed pauses | Outcome |
| --- | --- | --- |
| G1's default of 8 pauses per cycle | 20 to 150 ms | |
| 48 pauses, and no concurrent refinement | 40 pauses of 70 to 130 ms | Catch-up p99 14.5 s. Reverted. |
| 48 pauses, refinement only above 40% of the pause goal | 13 to 47 ms | Kept |
| `HeapReserve` starts a cycle while the node is calm, and the benchmark's heap is 6.5 instead of 5.5 GiB | | With the row above, 10.3 s |
| `IndexArena`, and `HeapReserve` tolerates twice the growth | 9 to 60 ms, mostly before the storm | 7.6 s; one node of six collected during the storm |

- **Wrong guess: concurrent refinement is wasted work.** Without it, a short storm saved 0.7 CPU-seconds for 0.1 s of pauses. That
  storm never reached a mixed collection. In one, cards that point into candidate regions are dirtied again after every pause, and
  nothing drains them: 137,000 were scanned each time.
- A storm promotes 0.5 to 0.9 GB, so it is the most likely moment for G1 to reach its threshold. The work is the same whenever it
  runs, so `HeapReserve` moves it to a calm period, as `CheckpointScheduler` does with checkpoints.
- A patient's index was three arrays, each replaced as it grew. They were the only long-lived objects among the promoted buffers, so
  no old region became empty by itself. The arena keeps them in arrays of 4 MiB. It did not shorten the worst mixed pauses, and its
  gain was not separated from that of the earlier cycle.
- Native memory for the indexes was not built. It needs a manual free on every path that drops a partition, and a slab on the heap is
  equally invisible to the collector.

## Further attempts at the mixed pauses

The last two or three pauses of a cycle take 60 to 115 ms, mostly to scan about 110,000 cards. While a cycle overlaps a storm, pauses and refinement
take up to a fifth of the node's CPU. None of these was kept:

| Attempt | Result |
| --- | --- |
| Generational Shenandoah | No pause in a short storm, which took 7.5 against 7.3 s with a live write p99 of 84 against 101 ms. In a full run, all three JVMs crashed in its marking during the import. The cause is unknown. Under G1, `VerifyBeforeGC` found no damage in an import at scale 0.01. |
| `G1HeapWastePercent=10` with 32 pauses; or `G1MixedGCLiveThresholdPercent=45` | The last pauses were as long. |
| 200 pauses, a goal of 30 ms and a fixed young generation | At most 44 ms in the storm, but full collections while loading |
| A young generation from 32 MiB, and `HeapReserve` from 64% | A cycle took 12 instead of 22 s, but one still met the storm: 8.0 s and 72 ms. |

## The 48 pauses are gone

At 48 mixed pauses per cycle, G1 freed the old generation too slowly, probably because evicted pages now die there all the time:
the reference workload had 13 to 15 full collections in a 3 GiB heap. With the default of 8 (`90e4685`), it had none.

## Left

Mixed pauses still reach 100 ms, and a storm that meets them has a live write p99 near the limit.
