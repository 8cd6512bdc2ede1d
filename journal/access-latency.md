# Access changes outside the sync cycle, and the cost of a write

## Problem

At full size, revokes had a p99 of 0.9 to 1.2 s and live writes of 0.5 s, against the required 0.75 and 0.3 s. On one machine, revokes took 2 to 4 times as long as in 0.4.0.
The pushes also set the tail of the catch-ups, so a write was to cost a third less. **Revokes are a quarter faster at the median. Both p99 limits are still missed, and a write costs as much as before.**

## What a write costs

These are the CPU profiles of six servers in two full-size storms (`b7be6329` and `6320834c`), with a sample every 20 ms. The live column is from 15 s outside the storm, and includes the polls' share of HTTP and the wave's share of replication.
The queued column is the storm's remainder after 250,000 such writes, divided by 2.1 million.

| Stage, µs on all replicas | Live write | Queued write | The least for a queued write |
| --- | --- | --- | --- |
| HTTP and parsing | 43 | 1.7 | 0.3 to read about 150 bytes (estimate) |
| Admission and routing, with forwarded and rerouted writes | 15 | 2.9 | 0 without shared or moved patients |
| Lookups of patients and keys | 21 | 2.4 | 22 cache lines: 8 in sequence, and about 2 if four overlap |
| Decision and encoding | 11 | 3.4 | 0.5 (estimate) |
| Raft, log and frames | 61 | -1.4, because the storm has fewer cycles | 0.2 for 80 bytes on three replicas (estimate) |
| Applying on the leader, and on followers that are read | 11 | 1.8 | 0.3 (estimate) |
| Applying on other followers | 13 | 1.4 | 0.6 (estimate) |
| Outboxes and mirrors | 13 | 1.0 | A tenth of the above |
| Results and response | 33 | 0.9 | 0.1 (estimate) |
| Event loops and wake-ups | 37 | 0.3 | 0 |
| **Total** | **258** | **14.3** | **About 4** |
| All collector threads, pulls' garbage included | 31 | 1.7 | |

The 4.3 million queued writes thus take 62 of the storm's 498 CPU-seconds, and the live ones 139. A live write also has about three packets with its tablet, which are most of the kernel's 8 cores outside the storm.
A local storm allocated 2.7 GB in 4 s for 350,000 writes and their pulls, and no site had more than 4.7%.

| Candidate | Share of the state threads | Decision |
| --- | --- | --- |
| No apply on followers until the storm ends | 11% | Not built. It saves at most 17 CPU-seconds, and a failover or a moved reader would wait for 6 MB in each partition. |
| A cycle of 20 ms | About 0.35 of 48 cores, extrapolated from [the batching table](state-thread.md#batching) | Not built. It adds 10 ms to each commit. |
| A timer wheel for timeouts | 1.3% | Not built |
| Decode a delivery once on each replica | 0.7% | Not built |
| Fewer lookups in the listing of held writes | At most 1.6% | Not built |
| The IDs of peer calls are 64 apart, so their `HashMap` used tree bins | 0.6% | Fixed; not measured alone |

## Where a revoke waited

Temporary histograms on three local servers showed three causes.

1. **The [sync cycle](sync-cycle.md).** A revoke has four commits and six further messages in sequence, and on a busy machine each waited for the next frames. 0.4.0 batched only from 3,000 tasks a second.
2. **The markers.** The directory's renewal delayed that of the team's fence by the minimum interval of 20 ms. On a calm cluster, the fence waited 17 ms for a renewal of 1 ms, in a revoke of 33 ms.
3. **Busy outboxes.** In the storm, a link between two partitions has about two messages in each round trip (estimate), so queued writes held both of its batches.

On a saturated core, the state thread also waits for two thirds of the time. In 0.4.0 the HTTP threads and workers had a higher niceness, which [starved them](scheduler.md). That cause remains.

## Changes

| Change | Gain by itself |
| --- | --- |
| A step of an access change is proposed at once, and only the frames for its peers leave outside the cycle. A shard with more than 75 such frames in 500 ms expedites none, so a wave costs no packets. | In `BusyAccessLatencyTest`, a revoke takes 60 instead of 104 ms, beside writes of 16 ms. |
| Three renewals of a marker can follow each other, at the same mean rate | Not measured alone |
| A live write or an access change may have five batches of an outbox in flight. Queued writes have one, so they share more deliveries. A command is live if its request is under a second old, because no message says so. | In `ForwardedWriteTest`, a write behind two others takes 1.05 instead of 1.41 times as long as on an idle link. |

Followers still sync in their own cycle, because an entry has no mark for urgency. That adds about 3 ms to a commit.

| Full size, one run each, with other changes | Revoke p50; p99, ms | Live write p99 in the six 5 s before the storm, ms | In the storm, ms |
| --- | --- | --- | --- |
| `6320834c` | 428; 1,187 | 112 to 416 | 534 |
| `4b095de6`, beside another cluster's load | 434; 1,405 | 221 to 2,073 | 712 |
| After these changes, with a smaller egress queue | 327; 1,025 | 99 to 149 | 898; 447 on the median generator |

## Hot teams

The guess was that [the bulk limit](queued-writes.md#hot-teams) sets their live writes' p99. With one core for each server, the limit had a mean of 370 to 410 KiB, but only about 50 KiB were running, so the CPU was the limit.
Four clusters ran `hot-teams.yaml` at once, at scale 0.035 with a fifteenth of its records and without the warm-up. A timeout ended two of the three rounds, so each cell is one run.

| Target of the limit | Catch-up p99, s | Live write p50; p99, ms | Revoke p50, ms |
| --- | --- | --- | --- |
| **A median of 75 ms** | 6.3 | 96; 528 | 237 |
| Also a 90th percentile of 120 ms | 6.8 | 91; 511 | 290 |
| Also a 90th percentile of 80 ms | 6.9 | 75; 481 | 205 |
| A median of 25 ms | 6.5 | 68; 501 | 162 |

No target changed the p99, so none was kept. In the same round, four clusters without the changes above had a live write p99 of 286 to 346 ms.
That suggested a regression, so both builds ran side by side with three seeds, on a busy machine and with zero violations. The later build also has other changes, and each storm has about seven revokes.

| Build | Catch-up p99, s | Live write p99, ms | Revoke p50, ms | Slowest revoke, ms |
| --- | --- | --- | --- | --- |
| `c9bbec8d` | 4.8, 3.9, 6.2 | 290, 321, 407 | 272, 311, 337 | 460, 378, 795 |
| **After** | 2.9, 5.5, 3.4 | 232, 343, 266 | 167, 232, 187 | 287, 418, 521 |

It did not recur, and the earlier difference is unexplained. The live writes' gain is within the noise, so **the regression against 0.4.0 remains.**
