# Push backlogs after a loss, and on uneven machines

## Problem

[At full size](storm-with-node-speeds.md), the catch-up p99 was 32.3 s with one server cut off, 36.6 s with a zone cut off, and 17.8 to 21.5 s without a fault. In each case the last servers were still taking pushes while 9 to 19 cores were idle.

| Suspect | Evidence in those runs | Verdict |
| --- | --- | --- |
| The catch-up queue | With the zone lost, no bulk push was open from 28 to 42 s, 10 cores were idle, and about 100 tablets returned each second. With one server lost, a limit was at its floor of 620 after 15 s. | The main cause |
| Pushes that wait at a former leader | A tablet of a lost node goes to the next replica. The controller had by then moved some of those leaders on, and only a node with a reduced speed sent pushes away. | Probably the cause of 1.58 times the mean pushes |
| The 250 additional CPU s | The live load needs about 12 cores, which are 175 CPU s in the additional 14.5 s. Workers took 68 s more than in the run with a late cut. | Mostly an effect of the longer storm |
| Repeated pushes and outbox retries | The servers answered 5.18 million writes until the p99, of which 0.8 million were live, for 4.31 million queued ones. | No cause that these counts show |
| The machines | In the run with one server lost, a second was judged slow after 1 s, and a third after 22 s. | That run had three impaired servers. |

## The catch-up queue

The queue measures the rate of whole catch-ups. Pushes outrank pulls, so few end in a storm's first 10 s. The tablets of a lost node arrive just after the 5 s in which the limit is its maximum, and got delays from that low rate.
While they waited, neither the controller nor the balancer of readers counted them.

`CatchUpQueueTest` models one node with 30 s of work, of which a third arrives late. The table has its idle seconds, and its refusals in parentheses.

| Late tablets arrive at | Before | Returns at a minimum rate | Also a burst of 15 s | **Minimum rate, and a burst after each new leader** |
| --- | --- | --- | --- | --- |
| 6 s | 0 (6,632) | 0.4 (8,797) | 0 (0) | 0 (0) |
| 12 s | 2.1 (5,563) | 0.4 (5,731) | 0 (0) | 0 (0) |
| 18 s, without a new leader | 6.1 (2,262) | 0 (2,142) | 0 (2,142) | 0 (2,142) |
| The fleet at 125 tablets/s: longest wait inside the node, s (refusals) | 5.7 (78,144) | 6.0 (106,196) | 25.5 (103,424) | 6.0 (106,196) |

A longer burst is simplest, but also lets the fleet in, whose tablets keep arriving. At 10 s that wait was still 14.5 s. The minimum rate costs the fleet a quarter to a third more refusals, and no time.

## Leaders by backlog

Waiting pushes were one signal of a node's speed. Its cumulative sum needed 10 s for the first step, and longer for a second one, because its deficit shrinks with the speed. The planner then chose the new leaders by counts.
`BacklogPlanner` replaces that signal. It compares the times that two replicas need, and every node now sends a waiting push to its leader.

`PushStorm` is a fluid model of the pushes on the production controller, with 12 seeds here. A node's live load takes its cores first, so 70% of the speed halves its rate of pushes. The model has no pulls, and a new leader builds no blocks.
In every column the pushes follow their leader, which flatters the first. Each cell has the mean and the latest end of the pushes in seconds, and the mean number of leader changes.

| Machines | Speed signal | Counts alone | Measured rates, without limits | **Mixed rates, with limits** | The same with four stripes |
| --- | --- | --- | --- | --- | --- |
| Even | 13.4; 13.9; 0.3 | 13.5; 14.8; 0.5 | 13.3; 13.7; 0.9 | 13.6; 14.8; **0** | 13.3; 14.3; 0.3 |
| One at 60%, with normal CPU signals | 17.4; 18.2; 2.3 | 17.0; 21.1; 2.3 | 15.4; 17.0; 3.0 | 14.4; 15.3; 2.3 | 14.3; 15.7; 2.6 |
| A copyset at 70% | 18.9; 20.1; 4.0 | 18.0; 19.2; 3.3 | 16.1; 17.6; 4.4 | 16.8; 19.0; 3.5 | 16.8; 18.2; 4.9 |
| Uneven, from 62 to 115% | 20.5; 24.4; 4.8 | 19.4; 22.7; 5.5 | 17.6; 19.7; 6.5 | 18.3; 22.7; 6.0 | 17.7; 23.4; 7.8 |
| Uneven, one lost at 3 s | 22.4; 24.9; 17 | 22.1; 25.4; 15 | 20.0; 25.0; 20 | 20.4; 25.0; 16 | 19.5; 23.8; 18 |
| Even, a zone lost at 2 s | 23.6; 25.5; 26 | 24.1; 27.8; 25 | 24.4; 28.5; **52** | 23.1; 24.2; 29 | 23.0; 24.5; 30 |
| Uneven, a zone lost | 40.1; 54.2; 33 | 35.2; 44.7; 35 | 39.6; 57.4; **69** | 34.3; 41.4; 36 | 32.7; 39.6; 37 |
| One partition has 44% of the pushes | 21.0; 24.3; 16 | 16.8; 18.2; 7.3 | 16.8; 18.5; 6.9 | 17.3; 19.2; 6.2 | |

**Wrong guess: with its rate known, a node can be relieved in one step.** Arriving tablets stall a node's backlog for seconds, so it looked hopeless, and a peer ended with 16 leaders beside nodes with 4.
A peer now takes one leader at a time, and a third of the rate is nominal. A lag of 2 s instead of 4.5 as the trigger gained about a second more, but moved four leaders on even machines.

**The copysets stay.** Eight peers instead of four gain 0 to 5% in this model. Their frames were not counted, and lie between the [0.17 and 0.33 for each write](copysets.md) of four and eleven peers.
Chains need no earlier start either: in a full-size run, the leaders of a lost zone had spread 2.8 s after the cut, but for one, which is before its tablets arrive.

## Smaller changes

| Change | Evidence |
| --- | --- |
| While any speed is reduced, each transfer of a chain must gain 5%. | On 480 one-core servers, single changes of speed caused up to 25 transfers. With 120 simulated nodes and 60 falls of speed, transfers fell from 835 to 676. |
| A follower that declines readers is asked again after 0.35 s instead of 0.1. | The offers took 2.2% of the state threads at full size. The gain was not measured. |
| Simulated storm tablets try an unresponsive node last, as both libraries do. | A tablet could wait for the lost node in each of its three steps. The gain was not measured alone. |

## At full size

Each row is one storm on 12 servers with 4 cores, after a restart, with zero violations. The machines differ from those of the earlier figures, and the builds have other changes too, so **the gains are not those of these changes alone.**

| Run | Catch-up p50; p99; slowest, s | Earlier | Live write p99 in the worst 5 s, s | `queued` | First transfer for a backlog, s; all of them | Pushes end on the servers, s |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy, `130731e0` with a change to the egress window | 8.4; 17.8; 21.5 | 8.9; 17.8; 21.4 | 2.0, earlier 0.8 | 2,268 | 5.7; 5 | 10 to 18 |
| One server cut off at 3 s, `6ac2204d` | 13.4; **26.7**; **54.0** | 13.3; 32.3; 37.3 | 3.6, earlier 7.1 | 2,366, earlier 17,214 | 5.3; 6 | 11 to 25 on nine. The report has 52 for two, although the writes were back at the live rate from 25 s. |
| A zone cut off at 2 s, `c30631a3` with that change | 21.3; **44.2**; **72.4** | 15.4; 36.6; 47.5 | 5.3, earlier 3.8 | 37,489, earlier 15,526 | 12.0; 3 | 26 to about 45 |

**The cut still misses 20 and 30 s.** Its slowest tablets were resyncs, which ended after background work had resumed at 30 s. Its last catch-ups were on the two servers that shared a copyset with the lost one, at 29 s against a median of 23.
The model has no pulls, so it may underrate wider copysets. The cause of the healthy run's 2.0 s was not isolated: the median generator had a live write p99 of 0.45 s.

**The zone run is worse than the earlier one, and no run on equal machines separates the build from the machines.** Its writes were already 30% fewer in the first 8 s. Two causes of its tail remain:

- With two stripes, the eight survivors formed two closed rings of four, each with 32 partitions. One ring had both machines that lost most to their hypervisors, so no transfer could relieve it.
- A server of that ring led 10 partitions, and was saturated until 42 s. It had more than its 5,000 tablets, so it queued, and the planner never saw its backlog. Counting queued tablets was not built: they follow a leader only when they return, which would delay the feedback by seconds.

That run's report also interpolates the cut servers, which it reached again after 72 s. They add 4.4 cores to its CPU rows.

**A transfer came back.** After the cut, two of four transfers failed. In one, the term rose by two and the old leader led again: by the code, a new leader handed over if it had not applied its postponed entries after 0.4 s, which a saturated node can need.
An earlier run shows the same pattern. Such a leader now has 2 s, and one that reads its log from the disk still 0.4 s. `PostponedApplyTest` reproduces it; only the zone run has the fix, and none of its transfers came back.

In the healthy run, one source gave up a leader too many, and ended 5 s before its destination. Requiring a lag of 2 s for a node's further transfers changed the model's means by -0.5 to +0.7 s, and was not kept.
