# A thousand nodes

## Problem

No cluster above 12 machines had run since the [broadcasts were removed](node-growth.md), and a simulation of 1,000 nodes filled 8 GiB while it formed. A run of that size can be made once, so the code was searched first for what grows with the nodes (N) or the partitions (P).

## Findings

The costs are calculated for 1,000 nodes, unless they are marked as measured.

| Where | Cost | Change |
| --- | --- | --- |
| A node on an empty directory read the release of every seed. | A million TLS handshakes | It asks 16. |
| The creator asked all seeds at once, with a connect timeout of 1 s, and needed all answers in one round. | One lost packet repeats 1,000 handshakes. | It asks 64 at a time, and keeps the answers for 150 ms times N. |
| Each node record rebuilt the list of URLs. | N² for each copy of the state | Once for each change |
| `SequenceCheck` searched all partitions for each node that it called. | Three of eight stack samples of the simulation | One sorted queue. Each node starts at its successor, so few pairs dial twice. |
| Heartbeats | 2,000 a second on one core. If they time out, each node also polls all that it writes to. | At most 400 a second. Timeouts, the lifetime of hints, and polls follow the interval. |
| A node without a lease asked the user directory for each administrator's call. | A wave of 1,000 calls a second on one partition | A leader renews its own lease instead. |
| `ShardLeaderPlanner` searched the whole cluster from each shard, also if all were even. `LeaderPlanner` did so if the node with the fewest leaders could take none. | Measured with 4,096 partitions: 536 and 394 ms of a state thread, in each round of transfers | Both first check that a destination exists: 13 and 8 ms. |
| Generator 0 kept each server's metrics of each second. | About 4 GB | At most 200 samples a second |

The simulation's memory was no defect of the node: three copies of the cluster's state take 4.5 MB, a thousand times.

## Simulation

`NodeGrowthTest` with two partitions for each node. Frames and bytes are those that a node sends. The largest size takes about 15 minutes and 7 GiB.

| Nodes | 30 | 90 | 999 |
| --- | --- | --- | --- |
| Formation and the next 10 s: frames; kB | 1,863; 97 | 3,181; 170 | 15,061; 1,062 |
| Idle, in a second: frames; bytes | 33; 1,148 | 32; 1,158 | 29; 748 |
| The same for the controller's leader: frames | 97 | 224 | 445 |
| Frames of all nodes for a reassignment | 113 | 133 | 146 |
| 20 s after the loss of 3, 9 and 10 nodes: frames; kB | 650; 25 | 650; 25 | 575; 15 |

The first run had 1,000 nodes, and failed the limit for idle frames with 56 a second. A count that is no multiple of three gives each node up to [eight peers](copysets.md) instead of four. That was left.
With 31, 32, 50 and 100 nodes it is 57, 60, 60 and 58 frames, so that does not grow either, and the test compares 31 with 91 nodes too.
The frames of a reassignment grow by 29% from 30 to 999 nodes, which exceeds the test's 20%. The run of 999 nodes passed only against a base of 90.

## Processes on one machine

Idle nodes with four partitions each, without TLS, on cores that other load shared. Each column is one run.

| | 24 nodes | 72 nodes |
| --- | --- | --- |
| Idle TCP segments per node and second | 33 | 33 |
| Idle cores per node | 0.031 | 0.026 |
| Segments per reassignment | 91 | 109 |

## Batching on one core

The loops batched from 1,500 tasks a second, which the live load of one of 120 nodes does not reach. A busy node with fewer than four cores now starts proportionally earlier.
Nine servers on one core each, with 18 partitions, TLS and 208 writes/s each, ran beside a busy loop at niceness 19. Each column is one sample of 8 s, and the two builds also differ in unrelated changes.

| For a node and second | Before | After |
| --- | --- | --- |
| Wake-ups of the state thread; of the HTTP thread | 1,283; 581 | 933; 352 |
| Their CPU time, ms | 77; 30 | 64; 24 |
| Frames to peers | 631 | 654 |
| Live write p50, ms | 8 to 10 | 10 to 20 |

The guess that this would also save frames was wrong: the [sync cycle](sync-cycle.md) had batched them already, from 904 on an idle core. A write costs three frames.
A cycle of 20 ms would save about a quarter of all packets (estimate). It was not built, because 30 such servers had a live write p99 of 0.29 s before the storm, and 0.3 s are permitted.

## Sweeps

A sweep now waits only for the nodes that have ever had an affected partition. The controller commits a partition's former nodes with each move.

The difficulty is the check for old disks, which a node fails if it has missed a sweep. Without more, each returning node would cause a sweep of all teams, and erased purges would read `fenced` again.
So partition 0 stores what each absent node had recorded, before any purge counts as erased. Each sweep replaces that list, so a node that was removed meanwhile, or has taken part since, is judged as before.
One count for all absent nodes was rejected, because it would accept an old disk of a node that went down later.

## Process fences on 12 nodes

A copy of one node started at another address, and a cut then put the two on different sides, each with one peer of each of their partitions. This ran once while the original responded, and once while it was paused until the cut.
The copy exited in the first run, and the original in the second. No version was acknowledged twice, and no write was lost. The two take four minutes, so they are no case.
A first attempt passed without testing anything, because the cases' proxy serves only 12 processes.

## What still grows

- A new cluster, or one whose nodes have all restarted, compares each pair of partitions, and so connects each pair of nodes. Skipping that for a new cluster would gain little, because an import connects them anyway.
- The creator places the partitions in N × P steps: 1.1 s for 4,096, once.
- A sweep needs a leader for every partition.
