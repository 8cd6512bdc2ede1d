# Heartbeats carry disk space and leaders as changes

## Problem

For the [admission of copies](bug-shared-imports-use-disk-reserve.md), each node told every other its free space twice a second. That caused most of the growth of an idle node's packets, and kept every connection open.
The controller also sent all leaders to every node whenever one changed: 8 KB to each of 1,000 nodes.

## Options

| Option | Why not |
| --- | --- |
| Announce only below a threshold | A node's share is its peer's space divided by the number of nodes, so a large cluster is always below any threshold that permits a large import. |
| Gossip between neighbors | Groups need not connect all nodes, so it needs an overlay of its own, versions for each node, and another source for liveness. |
| Ask a node before each reservation | A further round trip for a write to a shared patient |

## Decision

A heartbeat carries the node's space and its limit for releases. The controller's `HintTable` numbers each change of those and of a leader, and answers with the ones that the node lacks. No packet is added.
The space above the reserve is rounded down to 7 bits, so a large disk rarely changes its entry. Below the reserve it is exact.

Requests must not depend on the controller. Without a current entry, `CapacityCache` polls the node, for a minute after it was last needed. Until the first answer it reserves at most 1 MiB there, because the last known space can be arbitrarily old.
The polls last that long so that the repeat of a refused push finds an answer.

## Cost

A change of space arrives within 1 s instead of 0.5 s, so a reservation outlasts its copies by 2.5 s instead of 2. Without the controller, the first large write to a node gets one 503.
A node with a shortage still tells all others twice a second, because it can stop new data everywhere.

## Tests

`CapacityOutageTest`, `FanOutAdmissionTest` and `NodeGrowthTest`. [node-growth.md](node-growth.md) has the figures.
