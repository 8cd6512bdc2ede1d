# A node's cost with a growing cluster

## Problem

On 120 servers with one core, the live load alone left no idle time. Four mechanisms of release 0.4.0 involved every node or partition. Each has its own entry:
[markers](marker-renewal.md), [disk space and leaders](heartbeat-hints.md), [sequences](sequence-comparison.md), and [fences and connections](peer-connections.md).

## Processes on one machine

Idle nodes with 4 partitions each, randomly placed, without TLS, on 12 cores that other load shared. TCP data segments were counted for 20 s, and during 60 sequential reassignments, less the idle rate. Each column is one run.

| | 0.4.0, 24 nodes | 72 nodes | These changes, 24 nodes | 72 nodes |
| --- | --- | --- | --- | --- |
| Idle segments per node and second | 195 | 406 | 104 | 120 |
| Idle cores per node | 0.049 | 0.081 | 0.035 | 0.039 |
| Segments per reassignment | 112 | 49 | 86 | 89 |

Idle segments grow 1.16 times instead of 2.08 times. Of these changes, only that of the disk space removes an idle message. The rest grows because a node's 12 replicas have about 16 different neighbors among 24 nodes and 21 among 72 (calculated), each of which it probes.

The 49 segments of 0.4.0 are no real gain. They are the small difference of two large counts, and an earlier run gave a growth of 1.24 times.
A second run of these changes, on a saturated machine, gave 103 and 117 idle segments, and 103 and 29 per reassignment. So only the simulation counts a reassignment reliably.

### A wave on 12 nodes

24 connections made 2,400 moves between 48 teams, on 12 nodes with 48 partitions. The two builds ran alternately, three times each, on a machine that other load saturated. The later build also has unrelated changes, so only the first row belongs to the markers alone.

| | 0.4.0 | These changes |
| --- | --- | --- |
| CPU of the markers' thread for each move, ms | 6.5; 6.9; 7.3 | 2.4; 2.4; 2.8 |
| All CPU for each move, ms | 35.5; 33.3; 38.4 | 26.7; 29.1; 29.4 |
| Median, ms | 254; 173; 249 | 120; 139; 205 |
| p99, ms | 530; 326; 486 | 317; 268; 636 |

A node now renews at most 50 times a second, so a larger wave adds nothing to that thread.

## Simulation

`NodeGrowthTest`, with 2 partitions for each node:

| Nodes | 30 | 90 | 300 |
| --- | --- | --- | --- |
| Idle frames per node and second | 65 | 66 | 68 |
| Frames per reassignment | 125 | 138 | 144 |
| Pairs of nodes that exchange a frame only because of one restart | 0 | 0 | 0 |

With a comparison of all sequences after each election, the last row was 196 with 30 nodes. A simulation of 1,000 nodes ran out of a heap of 3 GiB while the cluster formed; see [a thousand nodes](thousand-nodes.md).

## Discovery

Without the controller, each node opened two connections twice a second, one of them to a seed: 667 handshakes a second for each of three seeds among 1,000 nodes (calculated).
The interval is now 10 ms for each node, up to 5 s, so clusters of up to 50 nodes keep their timing. A node that waits to join asked every 100 ms, and now after an eighth of the time that it has waited. Neither was measured.

## What still involves every node

| Mechanism | When |
| --- | --- |
| The controller's leader gets each heartbeat. | Always |
| The sweep coordinator asks each partition and node. | Once a minute, during a sweep, and for the status of an erased purge |
| Each node rewrites its whole copy of the cluster's state. | For each change of a team, node or placement. No idle cluster and no reassignment causes one, so it was left. |
| A node announces a shortage. | Twice a second while it lasts |
| A node on copied files asks each node. | Until it has decided, with one request per millisecond at most |
| A suspension and a shared device's revoke reach each partition. | For each such call |
