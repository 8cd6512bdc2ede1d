# A removal renews only the markers of its partitions

## Problem

A [restore in place](bug-undeclared-restore-serves-purged-data.md#restores-in-place) is detected only on a node that has renewed its marker since the copy, and closed the cluster only if half of the nodes had.
So each revoke, purge and reassignment called every node, which synced three times, and waited for half of them. That used 1.8 of 48 cores in the full-size wave. With 1,000 nodes, a node could start one round a second.

## What cannot be kept

Take a cluster that crashes right after a removal which most nodes have not heard of. Restore those in place, and give the others new copies of all files.
These disks equal those of a cluster that crashed before the removal, and then had a few nodes moved. Release 0.4.0 closes the first and not the second, which needs a message to half of the nodes for each removal.

## Options

| Option | Why not |
| --- | --- |
| Close whenever most voters of a partition are copies | Moving two nodes of 1,000 at once can then close the cluster, and with one replica every move does. `minorityOfCopiedOrEmptyDisksClosesNothing` forbids it. |
| The same, but only if half of the nodes have crashed | That test is exactly this case. It also needs a marker of a clean stop, and an order of starts without clocks. |
| Renew on a timer of 100 ms, and delay each removal by that | 10 syncs a second on each idle node, 100 ms more for each revoke, and no confirmation that a busy node has kept its timer. |
| Renew on a timer of 1 s, beside the decision below | Files would keep vanishing from an idle node's directory, which fails `cp` and `tar`. |

## Decision

- Each fence waits for a majority of its own voters to renew, while it waits for their gates. The directory's voters renew from the operation's start. A later copy of the directory finishes the operation by itself.
- A file `created-directory-*` is never renewed. If it is original and a marker is not, an earlier copy has overwritten the node's files, which no move does. A partition with such a voter and a stale majority closes the cluster.
- All other nodes learn from their next heartbeat that there was a removal, and renew then. After about a second, the rule of half the nodes holds as before.
- A node keeps two markers, and replaces the older one. The other is durable already, so one sync of the directory suffices. Renewals are 20 ms apart [on average](access-latency.md).

The first case above therefore stays undetected for about a second after a removal, or for up to the minute of the periodic renewal while the controller is down. A restore of only one partition's majority in place now closes the cluster, which it did not before.

## Failures

- The first version renewed only in the fences that the directory awaits. A move between two teams has none, because its handoff runs the fence. The simulation then served the moved patient after a restore. The renewal is now part of every fence.
- The directory first renewed after the operation, as in 0.4.0. The simulation had never had markers, and `AccessLatencyTest` then counted 19.1 network delays for a revoke, above its limit of 19. The renewal now overlaps the operation.
- To see whether the operation has started, the leader read its directory page, which a seed with a tiny cache had evicted. Without that page it now renews at the end.

## Tests

`CopiedFilesTest` (`restoreInPlaceOfManyNodesIsDetectedRightAfterARemoval` for seven kinds of removal, `everyNodeRenewsItsMarkerSoonAfterARemoval`, `restoreInPlaceOfOneReplicaClosesNothing`),
`CloneMarkerTest` and `cases/recovery/restore_of_twelve_nodes`. [node-growth.md](node-growth.md) has the figures.
