# `declare-lost` is impossible if all running nodes are on copies (open without a declaration)

**Found by** an independent tester (a model). Promises D6 and O8. No data was lost.

**How it showed.** Two of three nodes started on copies, and the third was gone. `declare-lost` and `status` got 503 without end.

**Cause.** A cycle. The copies opened no partition before the controller had committed the closure, the controller waited for `declare-lost`, and that call needs an open replica to check for a suspension.

**Fix.** With a new `cluster.restoreName`, a copy opens its partitions at once. It connects only to nodes that know that name, and each of them refuses tablets until the declaration is committed.

**What remains.** Without that setting the cycle stays, and the readiness text names the setting. Two ways were assessed by reading, and not built:

- Opening the partitions when the copies have closed themselves in memory. A third node that starts later does not know that yet, and could serve the old data.
- Skipping the check while no replica is open. A suspended administrator could then declare a node lost, which cannot be undone.

**Test.** `restore_without_one_node`. Its declared scenario failed before the fix, and the undeclared one is expected to fail.

**Cost.** None.
