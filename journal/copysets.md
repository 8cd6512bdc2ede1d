# Copysets and quiescent groups

## Problem

A node's replicas had random peers: all others among 12 nodes, and about 21 among 72. Among 120 nodes no two writes shared a frame, and a write cost 16 packets.

## Scatter width

Simulated with busy nodes, [one frame for each peer and sync](sync-cycle.md) every 15 ms, 25,000 writes/s and 5% mirrored. Three nodes were killed in turn, and leaders were counted 0.6 s later and 15 s later.

| Peers of a node | Frames for each write, 12 nodes; 72 | Most leaders on one of 12 nodes after a loss (mean 5.8) | On one of 72 (mean 4.1) |
| --- | --- | --- | --- |
| Random | 0.33; 2.30 | 7 to 8, then 6 | 5, then 5 |
| **4** | **0.17; 0.90** | 7 to 8, then 6 | 6, then 5 |
| 2 | 0.12; 0.50 | 8 to 9, and still 8 | 7, and still 6 |

With two peers, a copyset is closed: its leaders cannot leave it, so a lost or slow node loads two nodes by half more until replicas move. Four peers connect all nodes, and chains of transfers even the counts.
The remaining frames to other nodes are deliveries to mirrors. In a wave or a storm, those probably keep every link of 12 nodes in use.

## A new cluster

Each half of the partitions has its own random order of the nodes, and consecutive ranges of partitions. Counts and zones are as even as before. Uneven ranges give more peers: at most 7 for 200 nodes in four zones, 6 for 1,000 in three, and 8 for 1,000 in their own zones.

The first version used two halves for any size. Among six nodes they must repeat a pair, a stopped node gave half of its leaders to one peer, and that started transfers during a bulk load (`SlowNodeTest`). Up to eight nodes now get eight stripes.

## Repair and growth

Even replica counts scatter a node's replicas: a lost node's 12 go to 12 nodes. The table has the planners alone, in three zones, as the mean and maximum of the peers, and the moved replicas.

| Change | Without swaps | With swaps |
| --- | --- | --- |
| 72 nodes, 288 partitions: replace a node | 4.0; 4; 12 | 4.0; 4; 12 |
| Remove one | 4.6; 9; 12 | 4.6; 8; 16 |
| Add three | 5.8; 12; 57 | 5.0; 8; 87 |
| Double | 9.8; 10; 432 | 6.6; 8; 616 |
| Remove and add, in turn, each node (left) or half of them (right) | 14.9; 20; 3,221 | 5.9; 8; 3,703 |
| Start from random placement | over 18 | 6.5; 8; 578 |
| 600 nodes, 2,400 partitions, from random placement | | 6.3; 10; 6,650 |

`CopysetPlanner` swaps only for a node with more than eight peers, at the lowest priority but one, and waits during a storm like other rebalancing. A round took at most 74 ms for 600 nodes, on a busy machine.
Its search is local: 3 of 35 such trials ended with a node of 9 or 10 peers. One ended with a node of two peers, which a swap may no longer cause.

| Rejected, by reasoning | Why |
| --- | --- |
| A ring of ranges as the target | Its bound is strict, but one node more or less shifts the ranges of the others: about eight times the necessary moves for 100 nodes. It also needs a stored order. |
| Moves only within a limit of peers | The spare links run out, and a new node then gets no replica. |
| Counting links, without their weights | No single swap removes a link with two partitions, so the search would stop early. |

## Quiescent groups

Each shard sent heartbeats at its own times, and each was answered. Now the shards tick together, and one keepalive to each peer lists the idle groups that the node leads or follows, in 7 bytes each. It has no response.
Simulated idle frames for each node and second, of which about 12 are link probes and reports to the controller:

| Nodes | Before | Keepalives | With copysets |
| --- | --- | --- | --- |
| 12 | 121 | 78 | 35 |
| 72 | 124 | 115 | 32 |

A keepalive only extends a known leader's term of contact, as a heartbeat did. It confirms no read, so leases and the fence still rest on a round of heartbeats. Anything unexpected makes a replica ignore it, and heartbeats return within 0.6 s.

`NodeGrowthTest` has 32 idle frames for each node and second with 30 and with 90 nodes. With 1,000 it filled a heap of 8 GiB while the cluster formed.

A digest of the groups instead of their list was rejected: whenever a group wakes, both sides' digests differ for a moment, and all groups would have to wake.
