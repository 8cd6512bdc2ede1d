# A node with a hung disk stopped the repair of a dead node

Found by an independent tester (a model). Promise O7. A spare whose syncs hung replaced a dead node. After 60 s none of the seven groups was repaired, although three healthy nodes could take them.

- **Cause.** A node reported a full disk and cut links to the controller, but no hung disk. It kept sending heartbeats and had the lowest cost, so every evacuation waited for it.
- **Fix.** `NodeFaults.isDiskHung` reports the log and the store, and stalls a destination as [a full disk](bug-full-node-blocks-repair.md) does: its moves are cancelled if another node can take them.
  The controller also prefers a spare without a disk fault to one in the dead node's zone.
- **Tests.** `BlockedRepairTest.movesToAHungDiskAreCancelled` and `MembershipTest.spareWithAWorkingDiskIsPreferred` failed before the fix. The tester's script then passed on real processes.
- **Cost.** A sync of over 10 s cancels the moves to its node, whose snapshots start again. A node without replicas also syncs its store's directory every 5 s.
- **Unchanged.** A node that has no voter stays ready while its disk hangs.
