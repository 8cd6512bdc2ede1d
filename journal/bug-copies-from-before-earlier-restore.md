# Copies from before an earlier restore served purged and revoked data

Found by an independent tester (a model), in 4 of 4 runs. Two of three nodes started a second time on the copies of a restore that had since been opened. The third had missed a purge and a revoke, and the cluster stayed open.

- **Cause.** `CopyCheck` took any restore that the copies lacked for the closure of this start.
- **Fix.** An open history ends the check only if all nodes have first answered without that restore. Otherwise the check continues in the new history, and closes it. A copy with a new `cluster.restoreName` opens its partitions only after a majority has answered without a later restore.
- **Rejected.** Accepting only a closed history: nodes that miss a short closure would close the cluster again.
- **Cost.** If half of the nodes of one restore start only after it was opened, the cluster closes again: `CopiedFilesTest.clusterClosesAgainIfHalfOfTheCopiesStartAfterTheOpening`.
- **Not tested.** A declaring majority that cannot reach the node with the later history at first, and so opens its partitions before the closure.
- **Test.** `cases/recovery/copies_from_before_restore`
