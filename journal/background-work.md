# Background work in a storm

## Problem

In the [full-size storm](storm-after-scheduler.md), a node that had lost its leaders spent 10 CPU s on bundle passes and 14 on checkpoints in 25 s, and the store threads took up to 5.4 of 48 cores.
Each kind of work had its own rule and hold time, and each saw only the queues of its shard. A node whose queues were empty therefore caught up on everything while its peers wanted to move work to it.

These are CPU seconds of a fast server of three, at scale 0.25 directly after loading (`d4483e64`, one run). Its own pushes ended at 10 s, the cluster's p99 was 24.6 s, and another server was slow.

| In the 5 s until second | -9 | -4 | 2 | 7 | 12 | 17 | 22 | 27 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bundle passes | 2.0 | 0.3 | 0 | 0 | 0 | 0.2 | 1.8 | 0.8 |
| Checkpoints, flushes and merges | 0.2 | 0.1 | 0.1 | 0 | 0 | 1.9 | 2.3 | 2.7 |
| Compactions | 2.6 | 2.4 | 2.4 | 0.7 | 0.3 | 0.1 | 0.1 | 0.2 |
| Filtering blocks | 2.1 | 3.6 | 3.3 | 0.3 | 1.4 | 1.2 | 0.5 | 0.8 |
| Encoding tails | 0 | 0.1 | 0.1 | 0.6 | 0.5 | 0.4 | 0.3 | 0.2 |
| Building bundles and states | 0.3 | 0.5 | 0 | 0.7 | 0.7 | 0.8 | 0.2 | 0.7 |

On the slow server, passes took 2.0 s and filtering 2.6 s in the 5 s after the wave. Its pulls then filtered the rest.

## Design

`StormDetector` replaces the hold times of checkpoints and merges. [The docs](../docs/internals/resources.md#background-work) have the rules.

| Decision | Reason |
| --- | --- |
| The controller reports the cluster's backlog, in the response to a heartbeat. | A follower sees the pushes in its log, but not the pulls after them. |
| The report starts at a third of the nodes, and ends at an eighth. | One slow node stops nothing elsewhere, and the last nodes of a storm move readers to the others. |
| A wave of reassignments is no storm. | Its checkpoints would use up the memory that the storm needs. |
| A credit of 60 s, which refills three times as fast | Nothing tells a storm from an import or a replayed backlog at its start. Only the duration does. |
| Segments may take 8/9 of their grant instead of 2/3. | The bounds at which bulk writes and followers pause are unchanged. The run above would not have needed it, but a storm with more writes does. |
| Passes wait while led teams have blocks to filter. | Every returning tablet needs those blocks, and one in 150 needs bundles. |
| Followers do not filter in a storm. | Only the teams that move need it, and their first reader causes the same build. |

## Results

At full size, `b7be6329` ran five minutes after a restart, and `10d9217c` directly after loading, on other machines. Each is one run with zero violations, and many other changes lie between them.
The three servers with a profiler ran no pass and no checkpoint from 3 to 27 s.

| CPU s until the p99 | Store threads | Workers | Collector | All | p99, s |
| --- | --- | --- | --- | --- | --- |
| `10d9217c` | 62.8 | 162 | 34.4 | 627 | 25.0 |
| `b7be6329` | 3.0 | 103 | 18.0 | 476 | 18.9 |

**During a sweep.** `shift-change.yaml` ran at scale 0.02 with three times its storm tablets, TLS, one core for each server and no warm-up. The sweep of 24 purges was requested 6 s before the storm.
Each column is one pair of runs of `e06173eb` with zero violations. A sweep at full size, whose running compaction takes up to 16 s (derived), was not measured.

| Catch-up p99, s | Idle machine, at the same time | The same again | Busy machine, one after the other |
| --- | --- | --- | --- |
| Without a sweep | 8.3 | 8.2 | 4.5 |
| With it | 8.7 | 8.2 | 5.4 |

Release 0.4.0 took 8.5 and 7.9 s for the storms of the first two columns, with 50 and 41 instead of 31 CPU s. So **without the warm-up, that small storm is no faster.**

**Wrong first version:** after its 60 s, a longer storm found the segments above the old limit, which started four flushes at once. In a run of `fleet-reconnect.yaml`, checkpoints took
0.3 CPU s in each 5 s until then, and 9.7 s in the next 15. Flushes now run one at a time up to the higher limit. That version was not timed.

## What remains

After these changes, no kind of work on the side of pulls has a tenth of a storm. Of the 105 CPU s of two servers in the run above, from -3 to 22 s, filtering had 12, of which 6 were before or at the storm's start.
Planning and finishing pages had 5, bundles 5, tails 4 and the collector 8. Sending the pages had 9.

| Option | Finding | Decision |
| --- | --- | --- |
| A fused loop that splits words and looks them up, with a cheaper hash | Paired medians in one JVM on busy cores: 0.92 of the time for bundles, 0.94 for blocks of 2,048 changes and 1.03 for chunks of 128 | Not kept: 70 lines for 0.3% of a storm |
| A faster filter | It takes 290 to 410 ns for each change. zstd has 36%, and no Java loop more than 7%. Removing every repeated pass would save about an eighth (estimate). | Not built |
| A faster cold build | Of 345 µs for a state, the scan has 68, zstd's decoder 49, the journal and the records 73, and the bundle's encoding 149. Single states would save a sixth, and double the bytes. | Not built; [fewer builds](state-bundles.md#which-replicas-have-bundles) instead |
| Followers fetch filtered blocks from the leader | It saves about 35 of 45 ms for each team that moves (derived), at the expense of the busiest node, and nothing after a failure. | Not built |
| Bundles for the first and the last gained patients too | About 2% fewer bytes (derived). A bundled state costs 155 µs and saves each reader about 8. | Not built |
| A longer log in a storm | The slow server above wrote no checkpoint from 2 to 27 s, so the log's size forced none. | Not needed |
