# Slow and restarted nodes

## Problem

One server that the live load had already saturated kept its leaders, and raised the full-size storm's p99 from 26 to 44 s
([team-order.md](team-order.md)). A restarted node is slow in the same way until its code is compiled.

## The signal

Only the last option was built.

| Option | Outcome |
| --- | --- |
| The machine's CPU load | Compilers, warmers and compaction fill every machine. |
| A synthetic benchmark | It needs no load, but misses slow memory, and that server's collections took three times as long. |
| The latency of live writes | It includes the followers and mirrors, and stays flat until saturation. |
| **Run time and run-queue wait of the state and HTTP threads, per core that the hypervisor did not take** | It rises with slower, fewer and contended cores. It needs load. |

The planners add a slow node's penalty to its leader count, so a penalty of 1 gives the remainder of 64 / 12 to the other nodes. The penalty travels in heartbeats,
so no stored format changed.

## Wrong guess: seconds of evidence are enough

The first version acted on 1.4 times the median for 4 s, so that it would fire within a benchmark's warm-up. On 12 healthy virtual machines with restarted processes,
ratios of 1.3 to 2 came and went. It made 15 transfers in the 18 s before the storm, partly to even the shards again. The new leaders loaded their indexes and filtered their blocks
in the storm, whose p99 was **47 s**, against 28.5 s without the penalties.

A penalty now needs a minute at 1.55. Storms, imports and waves are no evidence, and transfers wait for their end. Under load, the shard and load planners wait until the counts
have been stable for a minute. The price is that a machine that turns slow less than a minute or two before a storm keeps its leaders, and that differences below 1.3 are ignored.

| 4 × 1 core, scale 0.06, short backlog, a busy loop on one server's core | Catch-up p99, s | Live write p99, ms |
| --- | --- | --- |
| 80 s of warm-up, too short for a penalty | 9.2 | 218 |
| 150 s; three leaders moved after 102 s | 5.5 | 170 |

Each is one run with zero violations. A slow disk was tested only in the simulation.

## Rolling restart

A restarted node got all its leaders in one round, while it still interpreted its code. It was then penalized, and the next stopping node gave it leaders again. It now
gets them gradually, and is not penalized until it has its share. A stopping node prefers peers that have run for a minute.

| Four servers | Total, s | Live write p99, ms | Worst 5 s, ms |
| --- | --- | --- | --- |
| Before: one core each, 1,600 writes/s, a restart every 20 s whether settled or not | | 8,831 | 21,185 |
| Gradual: six shared cores with the generator, 2,000 writes/s, the next restart as soon as the cluster has settled | 45 | 226 | 2,136 |
| The same with a pause of 8 s | 67 | 114 | 847 |

Each is one run with zero violations. The first row's setup differs, so it shows the fault and not the gain. Without a restart, the p99 of 5 s was 42 to 95 ms in the second run
and 24 to 35 ms in the third, so the pause explains only a part of their difference. About 1% of the writes met a closed port, and waited for the client's first backoff of 50 to 100 ms.

Not built: loading a partition's indexes on its next leader before a planned transfer.

## Too much postponement

After all three nodes of a cluster had restarted, 34 of 64 leaders were misplaced, and a bulk period kept them so for 110 s. The storm at scale 0.03 took 40 s instead of 8 to 12 s.
A node with more than 1.5 times its share now ends the postponement. That fix has only a simulated test.

## A rolling restart on real machines

Three servers with 4 cores, each with a full-size server's data and 6,250 writes/s in all, restarted in 62 s on `19d20936`, with zero violations. The live write p99 of 5 s was 8.5 s
once while the first came back, and 2.8 to 9.8 s for 35 s from the stop of the third. The other two processes were then 15 and 45 s old, and led all partitions. No profile was taken.

## Verdicts within seconds

The detector above ignored storms, so one server that was confined to one of its four cores raised the full-size p99 to 70 s. Now that every replica has its indexes in memory, a transfer is cheap.
`SlowNodeJudge` acts on large differences in any period, and `LeaderShares` keeps the minute-long rule for small ones. That rule now counts imports and waves as evidence, and no longer excuses a node with more work.

| Signal | Outcome |
| --- | --- |
| The latency of a peer's probe alone | Rejected by reasoning. Consensus has a guaranteed share, so it hides a lack of cores. A pause of 80 ms adds 32 ms on average, which a healthy node in a storm has too. |
| A node's backlog or drain rate | Rejected. A slow node's tablets are still in their handshakes, so its backlog looks short ([moving-readers.md](moving-readers.md)). |
| Live push latency alone | Kept only from 0.5 s and 8 times the peers', because the bulk limit raises it on every node with a backlog. |
| **The cores that a saturated process gets, its pauses, its syncs, the shortest round trip that any peer has to it, and that latency** | Chosen. None rises merely because a node has more work. All are compared with the other replicas, and lead to one action. |

So the judgment is one case, but not one measurement. A mild delay must last longer than a severe one.

The slow node refuses each device once. Without that limit, a tablet that reaches only this node could never sync. A push gets 503 with `replicas` and not 421, which no client expects for a push.

| Fault | Method | Leaders have moved after |
| --- | --- | --- |
| Fewer cores, or pauses | `SlowNodeTest`, virtual time | at most 3.5 s |
| Syncs of 400 ms, or 150 ms each way | The same | at most 7 s |
| Stopped for 80 of every 100 ms | `slow-node.yaml` at scale 0.03, 1 core a server, a busy machine, one run | 3.6 s, of which the transfers took 0.3 s |
| The same | 2 cores a server, an idle machine, one run | The verdict came after about 4 s. |

**The catch-up p99 has not been measured.** The first of those runs was overloaded before its storm, with a generator that got 0.4 cores, and took 113 s. The second reached the end of its storm within about 7 s, but was stopped before its report.
Four runs of scale 0.0625 at once on 32 cores did not finish loading in 200 s, and their imports were repeated after `unreachable` verdicts. The cause was not found; two runs of scale 0.03 had no such repeat.

## Leases after a transfer

A new leader assumed that every member held a lease, so a revoke waited 1.7 s for a node that had just stopped, or was down. It now asks the leader of the preceding term, and a stopping node releases its leases.
Keeping the stopping node alive for one lease is simpler, but adds 1.7 s to every stop. A release can be delayed past the node's restart, so the leader does not trust it: it asks the node whether it has a replica, and
keeps any later grant. In `LeaseHandoverTest`, both revokes take under 0.3 s.

## Links

A link that answered now and then never counted as cut. `LinkHistory` adds slow and flapping links, and a stalled connection is replaced. The first version probed in the tick of a reset, which failed that probe and erased the round trips that show a slow node.

## Two corrections

- A restart did not end a verdict, because the controller answered the new process with the old one. An independent tester (a model) found it. `SlowNodeTest.restartEndsAVerdict` covers it.
- With copysets, a restart under bulk load left one node with 9 of 32 leaders. `LeaderShares` took its pressure for a slow processor, and it kept too few leaders afterwards. A node with a surplus is no longer judged.

## One speed instead of verdicts and offsets

At [full size](storm-after-scheduler.md), the two rules above failed in four ways. A node at half speed kept one leader and was idle, and a peer got 1.79 times the mean work. A node at 55% kept all.
The confined server waited 11 s for its verdict, because only one was given in 4 s and four other nodes had one. Every verdict also made the clients' watches report the node as unreachable,
which probably caused the 38,000 repeated requests: five nodes had about 17,000 tablets.

`SlowNodeJudge`, `LeaderShares`, `EvacuationPlanner` and the postponement of leader counts are gone. Each signal now has a `SpeedEstimate`, a node's speed is the lowest, and `LeaderPlanner` lowers the highest
`(leaders + follower work) / speed` through chains. Only a node below a third is slow, and only that ends its clients' requests.

| Choice | Rejected | Reason |
| --- | --- | --- |
| A cumulative sum, and then the median of its samples | A moving average | An average that falls to a third in 2 s also follows a stall of 1.2 s, and moves leaders on every drift. |
| The median of all nodes for CPU time | That of the copyset | Two of four peers can be slow themselves. |
| Used and idle cores | Used cores divided by saturation | Threads that wait for each other made a bursty node on one free core look like 0.6 cores. |
| Follower work of a third of the mean leader count | The square of the speed, or none | The profile suggests up to a half. A node with too few leaders takes pulls, but one with too many cannot pass its pushes on. |
| A gain of 5% for each transfer under bulk load | 10% | A node at 60% kept 4 leaders beside peers with 6, which is 24% more time. |
| Leaders by speed, pulls by backlog | Leaders by backlog | Even machines have uneven backlogs, and a slow node's tablets are still in their handshakes. |

**Wrong guess: a slow machine lacks cores.** On three real servers, one had 2.4 cores against 2.9, but needed 211 profile samples for about as many handshakes as another did in 127. It finished its pushes after 21 s instead of 10.
No fast signal saw that. `CpuProbe` is the synthetic benchmark that the first table rejects: it misses slow memory, for which the pressure remains, but sees shared cores within seconds. It costs about 0.5% of a core.

**Scatter width.** With 12 nodes and 64 partitions, a copyset of three nodes holds 8 partitions. Chains are limited only if it should lead fewer, which needs all three below about 55%, or two of them slow.
After the loss of a zone, each node shares each of its 16 partitions with one survivor, so 8 leaders each are possible. The copysets stay.

| `LeaderShareTest`: 12 nodes in a storm, virtual time | Leaders |
| --- | --- |
| One node at 38% | 1 after 3.5 s, and at most 7 on the others |
| Three at 60%, and then two others | 2 to 3 after 7 s, and again 20 s after the change |
| A zone killed | At most 9 after 10 s |
| All between 65 and 120%, drawn anew twice a second | None moves in a minute. |

A node that is 1.25 times slower by its pressure alone no longer gives up the remainder of the partitions: that is within the tolerance.

### At full size

Each row is one storm on 12 servers with zero violations, on other machines than the earlier figures. The builds have other changes too, so **the gains are not those of this change alone.**

| Build | Run | Catch-up p50; p99; slowest, s | Before | What the logs showed |
| --- | --- | --- | --- | --- |
| `b7be6329` | Healthy | 10.2; 18.9; 26.9 | 12.5; 25.0; 30.9 | Two nodes at 50 and 60% were relieved before the storm. From 5 and 9 s they looked normal, and 10 transfers ran. |
| `364848de` | One server on one core | 13.0; 32.2; 40.7 | 14.7; 55.6; 74.6 | Its speed fell after 3.4 s, and the transfers had ended after 4.6 s. |
| `6d2a51cf` | A zone cut off at 2 s | 18.4; **44.0**; 57.6 | 18.8; 39.6; 49.4 | The leaders had spread after 6.6 s. One node with normal CPU signals then had 1.5 times the mean pushes, and finished them at 42 s, against a median of 21. |

| Finding | Change, which these runs lack |
| --- | --- |
| A relieved node has less kernel work, so it looks faster beside saturated peers. One of the two was at 58% again after the storm. | A rise takes eight times as long in a storm. |
| The confined node got 46%: the kernel served its packets on the other cores, and its peers got 2.4. It was not slow, so its tablets waited up to 18 s for their handshakes. | The speed is at most the ratio of the allowed cores. |
| The last node was another one, whose CPU signals were normal. 2,345 of its pushes took over 10 s, while 9 to 14 cores were idle. | Waiting pushes are a signal, so **rejecting leaders by backlog was half wrong**. The base of 600 for each core keeps a node with 800 more pushes and the usual rate from moving. |
| Transfers ignored shards. One server's two state threads had 258 and 129 samples. | A transfer prefers the fuller shard as its source and the emptier one as its destination. |

With these changes, `1cf7a429` had **12.5; 30.9; 34.9 s** with the confined server, which was slow after 2.4 s and led nothing after 4.1 s. The tail was three other nodes, which share a copyset. Their speeds fell one after another
from 13 s, and they passed leaders and returned pushes to each other: three partitions moved twice. A node whose pushes are behind now takes no leaders, which has only a simulated test.
The eight partitions of that copyset cannot leave it, so **the scatter width can limit a storm after all**, if a whole copyset is behind. Four stripes would halve them; that was not tried.

Counting idle cores in proportion to the process's share of the busy ones would remove the first bias. It was not built: by estimates from these figures, it would also have made the signal less sensitive before the storm.

### Small workloads and a rolling restart

Three servers with one core each ran at scale 0.02, with TLS and no warm-up, on a busy machine. Each figure is one run with zero violations. The limit is twice the healthy p99 plus 5 s.

| Workload | Catch-up p99, s |
| --- | --- |
| `slow-node.yaml` without its fault | 2.8, so the limit is 10.5 |
| `isolate.yaml` | 6.4 |
| `slow-node.yaml`, with pauses counted from 25 ms after the last tick | 10.9. A stop of 80% measured 61%, so the node was not slow, and kept a leader. |
| `slow-node.yaml`, with pauses counted from the middle of the interval | **5.9**. It measured 82%, and was slow after 3.6 s. |

Three servers with two cores, their warm-up and 3,000 writes/s were restarted 20 s apart, without waiting for each other. The live write p99 of the worst 5 s after each stop was 219, 2,169 and 232 ms in one run,
and 127, 223, 478, 168 and 533 ms in another. In both, the first restarted node had no leader for 10 s, because its pressure was 1.5 times a low median. At the next stop it got its first TLS handshakes,
and writes to it took up to 1.2 s in the traced run. It now gets leaders below a pressure of 0.5, **which was not measured again**. A write that reaches a node while it reads its log waits 1.3 to 1.6 s for `Retry-After`: up to 0.5% of the writes of 5 s.
