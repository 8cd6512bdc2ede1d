# One full disk stops the repair of a dead node's replicas

An independent tester (a model) found it. 120 s after a kill, partitions without a replica on the full node still had two copies. One cut link had the same effect.

## Cause

The planner took every running node as a destination, and only the one with the lowest cost. Learners on the full node never caught up, their moves were never
canceled, and every other repair waited for that node.

## Fix

Heartbeats report a node's disk shortage, and the peers that it cannot reach. Such a node gets a replica only if a voter must leave and no other node can take it.
Otherwise a move to it is canceled once its log gets no entries or its link is cut. A move that remains does not count against its leader's limit.

The first fix canceled a move on any shortage. An independent tester (a model) showed that a snapshot can cause that shortage, so a repair alternated between two nodes without end.

A timeout for moves was rejected, because nothing tells a stalled learner from one that receives a large snapshot.

The same tester found that an added node took nothing from a node that gets no entries, because only healthy groups were balanced. The only waiting voter of a group may now move
if its node lacks disk space.

## Test

`BlockedRepairTest`. No test shows a repair that a cut link blocks: the one that was tried passed before the fix too.

## Cost

Each node probes the nodes with which it shares a group, once a second. Replica counts stay uneven while a node lacks disk space.
