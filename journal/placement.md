# Placement and membership

## Problem

Up to 1,000 nodes must agree on which of them hold each partition and which partition holds each team, while machines
join, leave and lose disks. That agreement must not be on the path of a push or pull, must not cost any node work in
proportion to the square of the cluster, and must not move data because of a 30-second storm.

## Decisions

Only the chosen designs were built. The alternatives were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Form of the controller's state | A compacted log of versioned records. "Changes since version V" is the one encoding of heartbeat answers, snapshots and each node's cache file. | Sending the whole state: 26 KB at 200 nodes before any team, twice a second to each node. |
| Who decides | The leader plans, and an entry applies only at the version from which it was planned. | Planning inside the state machine: every change of a planner would need a switch for rolling upgrades. |
| Failure detection and status | Each node sends one heartbeat to the controller (238 bytes at most with 200 nodes and 1,024 partitions). The table of leaders returns only when its checksum differs. | All-to-all heartbeats: 39,800 per interval at 200 nodes. |
| Who changes a Raft configuration | The group's own leader, from its cached placement, once the controller has answered a heartbeat of its term. It then cannot act on an older placement than its predecessor did. | Commands from the controller: each needs recovery after either leader changes. |
| Formation | The seed with the lowest ID creates the cluster after every seed has reported a new directory. The state names those directories, and only they bootstrap groups. | Bootstrapping from the seed list alone: a wiped node would start a second history. |
| A wiped or corrupt replica | It rejoins under its old member ID, behind the restart guard. | A learner with a new ID. A disk that was rolled back cannot be recognized, so the guard must make the old ID safe anyway, and an empty disk is the oldest rollback. A new ID also needs a committed membership change, which two wiped replicas of three cannot get. Moves do use learners with new IDs. |
| Deleting a corrupt replica | Only after a leader has confirmed a majority without it. | At once: an entry that fails on every replica would delete every copy. |
| Load | The lowest rate of any 6 s in a 30 minute window; swaps only. | A window of 60 s, which [followed an import](scale-out.md#bugs-found). A moving average, which follows a storm and moves leaders as it ends. One-way moves, which the balancing of counts would undo. |
| Team creation | One batch in flight per node. 12,000 concurrent calls for 6,000 teams on three nodes take at most three entries. | One entry and one fsync per team. |

[Copysets](copysets.md) have since replaced the random choice among equal nodes.

## Cost of a planning round

The controller's leader plans every 500 ms on its state thread, which also serves partitions. The table has the median
milliseconds of 40 rounds after 40 of warm-up, over synthetic heartbeats. Each column is one run on one core of a busy
machine, with the JIT compiler on the same core. Differences below a factor of about two are noise, as the first and
fourth rows of the middle column show.

| Nodes, partitions, zones | First version | + ordered search | + no replica planning while settled |
| --- | --- | --- | --- |
| 200, 1,024, 3 | 16 | 29 | 6 |
| 200, 1,024, 200 | 33 | 15 | 7 |
| 200 and 20 empty, 1,024, 3 | 14 | 22 | 23 |
| 1,000, 4,096, 3 | 24 | 54 | 15 |
| 1,000, 4,096, 1,000 | 551 | 18 | 5 |
| 1,000 and 100 empty, 4,096, 3 | 187 | 55 | 55 |

The first version had two quadratic terms: each replica looked at every zone, and each due move at every node. The
ordered search visits zones by replica count and skips nodes that are at their move limit. The initial placement still
compares every node for every replica: 0.1 to 0.5 s at 200 nodes and 0.9 to 1.9 s at 1,000, once per cluster. The limit at
1,000 nodes is the pause of about 55 ms per round on one node while replicas move.

## On real processes

All servers (64 partitions, 3 replicas, no TLS) and `epochsync bench` shared four cores of a machine with a load average
of 40 to 60 on 32 cores. The workload was `shift-change.yaml` at scale 0.002 with 64 teams: about 540,000 writes of backlog
and 50 live writes/s. A closed-loop probe added up to 70 pushes/s and timed each until it was applied, retries included. These
are single runs; they show behavior, not speed. Both runs ended with no violation.

| Operation | Until settled, s | Probe p99, ms | Probe maximum, ms |
| --- | --- | --- | --- |
| None | | 17; 21 | 24; 79 |
| Rolling restart of three nodes, the first as the storm began | 21; 19; 20 | 550; 68; 49 | 2,167; 307; 349 |
| Kill, wipe and restart a node | 23 | 937 | 2,924 |
| Grow from 3 to 6 nodes (96 moves) | 52 | 149 | 424 |
| Drain one of 6 (probe only; the benchmark ended during it) | 32 | 91 | 404 |
| Replace one of 3, a member of the controller | 48 | 60 | 137 |
| Kill a node; a spare replaces it after a 30 s timeout | 74 | 32 | 1,177 |
| Remove the dead node and add a fourth | 29 | 44 | 163 |
| Kill two of the controller's nodes, of four nodes, and start them 21 s later | 35 | 34,628 | 34,628 |

In the last row about half of the partitions lost their majority too, and the probe waited for them. A move of a small
partition takes about 1.5 s, because its stages advance with heartbeats, and a node takes two at a time.

Twelve processes with 1,024 partitions on those four cores were ready 24 s after the last one was listening, and 25 s
after a restart of all of them on other ports. 200 nodes with 1,024 partitions form in the simulated test.

## Bugs found

| Bug | Found by | Fix and test |
| --- | --- | --- |
| A restart stalled some partitions for 5 to 13 s, and the restarted node ended with up to 35 of 64 leaders. "Caught up" meant that a follower had stored the log, so it was given leaders while it was still applying it. Those groups reported no leader, so the planner sent it more. | The probe during a rolling restart, at scale 0.004. The simulated tests had passed, because applying takes no simulated time. | Heartbeat responses carry the applied index, and a member with an apply backlog is not promoted or given leadership. A node is not ready during its replay. The longest stalls of the next run, at half the scale, were 971 and 135 ms. `RecoveryTest.nodeThatReplaysItsLogIsNotReadyAndGetsNoLeaders` fails without the first rule. |
| A replica with a store but no log waited for a leader before it rejoined, while its peers' restart guards waited for it. | The whole-cluster simulation, in 2.5% of its seeds. | It joins at once. |
| If the controller's disks were restored from old copies, a node with a newer cache ignored the records that reused its version numbers. Two nodes could then place one team differently. | Reading the code. | Answers carry a digest of the state, and a node that is ahead or differs halts. `ControllerTest.nodeHaltsIfTheControllerHasLostCachedChanges`. |

Two guesses were wrong:

- The first run under restarts reported 9,975 `wrong_change` violations, and recovery and feed scrubs were suspected. The
  checker's hash depended on the order of a change's fields. With that corrected, restarts gave none.
- Saving checkpoints at SIGTERM was expected to shorten a restart. At this size it did not: stopping takes 2.8 to 4.1 s
  instead of 0.5 s, and the whole step took 19 to 21 s against 17 to 20 s. It stays because replay grows with the log, up to
  1 GiB, while the checkpoints are cut off after 5 s. That gain has not been measured.

`MembershipFaultTest` mixes drains, removals and additions with crashes, partitions, and wiped and old disks, for 3 and 5
replicas. 2,200 seeds passed on the first version and 1,500 after these fixes; it found no bug.
