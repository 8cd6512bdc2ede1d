# T61: a corrupt replica with the longest log blocked its partition

Found by an independent tester (a model). After a crash of all nodes, there was no leader until an operator wiped that node.

**Cause.** The restart guards of its peers waited for the end of a log that could never lead.

**Fix.** A damaged replica reports its log up to its commit index. For its peers that is an old disk, which the guard tolerates on a minority. Its data stays until they have a leader, and if they lack an entry that it knows to be committed, they still wait. The Spin model has the mode `DAMAGE`, which includes a repair of that replica.

**Rejected.** Deleting the replica once its peers have answered, which could destroy the only copy of committed entries.

**Test.** `DiskFaultTest.damagedReplicaWithTheLongestLogIsRebuiltAfterItsPeersHaveRestarted`, which expected the outage before, and `damagedReplicaWithTheOnlyCopyOfACommittedEntryBlocksItsPeers`.

**Cost.** If a second disk of three is lost too, the commits of the last 200 ms are given up without an operator.
