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

## Batches

`ok-to-stop` already took several nodes, and `node batches` listed those that share no Raft group. Adding, draining and removing now take a list too, which the controller commits as one change.
With one call for each node, the first moves could go to a node that was drained a second later, and a refusal left half of a batch drained.

On 480 servers with one sick machine, `isSettled` stayed false for four minutes. A drain, a removal and a roll therefore wait only for their own nodes.
