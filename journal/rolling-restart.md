# Rolling restarts, and batches of nodes

## Problem

In a [roll at full size](storm-with-node-speeds.md#rolling-restart), the live write p99 of the worst 5 s was 5.1 s, against a target of 0.5 s. The servers' logs were not kept, but the report showed two things:

- **Only slow starts stalled.** Nine nodes were settled 11 to 20 s after their stop. Nodes 4, 7 and 9, which also used the most CPU time in the storm, took 33 to 45 s. All three had writes of 4.8 to 9.2 s, before they were settled.
- **Each stall fits one partition.** If a 64th of the writes waits for 8 s, the two intervals have a p99 of about 5 and 1 s. They had 5.1 and 1.0 s.

Three local servers with one core each, at scale 0.0625, showed the sequence. A replica counted as a successor as soon as it served, so a node got its first leader 2 to 7 s before it was ready.
Its other replicas were still loading and replaying, and a replay runs in the class `CONSENSUS`, ahead of live writes.

## Options

| Option | Outcome |
| --- | --- |
| **No planned leader until all of the node's replicas serve** | Built, in the controller alone. It applies only under load and for at most a minute, so that one stopped replica does not idle its node. A slow or stopping leader still takes any successor. |
| No leader until the replica's patient indexes are loaded | Not built. It needs a new field in the heartbeat, and a node has 750,000 indexes of 140 µs each. A roll would reach the last node of a copyset while that led all its partitions, and hand them over at once to nodes that had never led. |
| **Loading replicas without niceness** | Built. The loads needed 0.8 CPU s, but took 10 to 25 s beside the compilers. [An earlier attempt](jit-warm-up.md#an-aot-cache-with-profiles-and-other-attempts) was reverted, because nodes were then judged down in the storm. That did not recur, and `restart-all.yaml` [fell from 38 s to 20 and 24 s](jit-warm-up.md#one-core-without-a-warm-up). |

Each row is one run with zero violations on a shared machine, without the warm-up. The first had a longer backlog.

| Live write p99 in the worst 5 s of the restart of node 0; 1; 2 | ms |
| --- | --- |
| Before | 389; 2,374; 1,950 |
| With the first option | 130; 190; 203 |

**The 1,950 ms are not explained by this cause:** they came while node 2 was down, after node 1 had taken five leaders in 4 s. They did not recur.

**Wrong guesses:** a transfer to a follower with unapplied entries, which `FollowerLink.isCaughtUp` already prevents; and a snapshot, which an outage of 15 s does not need.

## A second roll at full size

Commit c3892183 has both built options. Twelve servers with four cores were restarted under 25,000 writes/s, directly after a storm with priority patients, with zero violations.
The roll lasted from 46 to 312 s. Each node was ready 12 to 19 s after its stop, and the next one stopped 8 s later.

**The target is missed: the worst 5 s had a live write p99 of 8.9 s.** Of 54 intervals, 13 exceeded 0.5 s and 8 exceeded 1 s. The median interval had 0.3 s.

The causes below are inferred from the times in the logs. The report names no partition, and no profile covers the roll.

| Writes due at, s | Worst p99; maximum, s | Events in the logs |
| --- | --- | --- |
| 110 to 115 | 1.1; 3.5 | Node 6 fell to 55% of the usual speed. Node 2 got three of its leaders at once, 2.2 s after it was ready. |
| 160 to 165 | 2.2; 5.0 | Node 7 fell to 42%. Then node 5 stopped and gave five leaders to node 3, which had 11 for a second and had been ready for 31 s. |
| 175 to 180 | 3.0; 5.0 | Node 5, whose machine lost the most CPU time, got its first leader 1.2 s after it was ready. |
| 195 to 210 | 8.9; 12.9 | Node 11 fell to 39%, with 1.2 of 4 cores. Node 6 got two of its leaders, 0.9 and 2 s after it was ready, and was judged down 3 s later. |
| 275 to 285 | 1.4; 7.2 | Node 10 stopped and gave five leaders to node 11, which was at 54%. After 3 s, four of them moved at once to node 9, which had been ready for 11 s. |

- **A ready node is still slow.** No node led before it was ready, but all did 0.9 to 2.5 s later. Three of the twelve first leaders coincide with a stall. The load interrupted the warm-ups.
- **The leaders of a node with a reduced speed bypass the intake limit** (`LeaderPlanner.isPermitted`), so a restarted node can get several at once: at 110, 200 and 278 s.
- **A stopping node knows its peers' uptimes, but not their speeds or leader counts.** `LeadershipHandover` skips the node that restarted last, so the third replica gets all the leaders: at 162 and 275 s.
- **The machines were uneven.** After their restarts, nodes 5 and 7 lost a mean of 1.1 and 0.9 cores to the hypervisor, and node 1 lost 0.07. The controller reported 13 reduced speeds, and leaders changed 285 times.

**Not the causes:** garbage collection, whose pauses total less than 3 s on each restarted node; and elections, since the only skipped term was at 232 s.
The roll no longer waits for `isSettled`, but three of the stalls began before the next stop.

| Option | Why it is not built |
| --- | --- |
| No planned leader for 10 s after a node is ready | Unmeasured. A follower does not compile a leader's code, and node 9 may have stalled after 11 s. The other nodes would have more leaders at the next stop. |
| The intake limit also for leaders from a node with a reduced speed | They would stay longer on that node, also in a storm. It does not cover the stall at 175 s. |
| A handover that considers speeds and leader counts | The answer to `CHECK_RUNNING` needs new fields, and so a feature level. At 275 s, one successor was slow and the other had just started. |

## Batches

`ok-to-stop` already took several nodes, and `node batches` listed those that share no Raft group. Adding, draining and removing now take a list too, which the controller commits as one change.
With one call for each node, the first moves could go to a node that was drained a second later, and a refusal left half of a batch drained.

On 480 servers with one sick machine, `isSettled` stayed false for four minutes. A drain, a removal and a roll therefore wait only for their own nodes.
