# `declare-lost` was impossible if all running nodes were on copies

**Found by** an independent tester (a model). Promises D6 and O8. No data was lost.

**How it showed.** Two of three nodes started on copies, and the third was gone. `declare-lost` and `status` got 503 without end.

**Cause.** A cycle. The copies opened no partition before the controller had committed the closure, the controller waited for `declare-lost`, and that call needs an open replica to check for a suspension.

**First fix.** With a new `cluster.restoreName`, a copy opens its partitions at once. It connects only to nodes that know that name, and each of them refuses tablets until the declaration is committed. That left the undeclared restore.

**Rejected.**

- Starting the partitions when the copies have closed themselves in memory. A third node that starts later does not know that yet, and could serve the old data.
- Skipping the check while no replica is open. A suspended administrator could then declare a node lost, which cannot be undone.

**Fix.** An undecided copy loads each stored replica, but keeps it inactive: its restart guard does not start, and it ignores every Raft message. The host answers probes as it does for a replica that is not running,
so no election, lease or read becomes possible. The suspension check reads its state and its log. The condition for its activation is the former one for its opening.

**Tests.** `restore_without_one_node`, whose undeclared scenario failed before the fix, and `CopiedFilesTest.undecidedCopiesAnswerTheSuspensionCheck`, which fails without it.
With replicas that are active from the start, `emptyNodeNeitherServesNorHidesARestore` and `undecidedCopyRepairsThePartitionsWithAMajorityOfCurrentVoters` fail.

**Cost.** An undecided copy uses the memory of its replicas. As after a declared restore, a suspension that came after the copies does not stop `declare-lost`.
