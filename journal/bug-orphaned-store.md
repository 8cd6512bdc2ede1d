# T38: a node without its log kept stores with purged values

Found by an independent tester (a model). The purge read `erased`, and the values stayed.

**Cause.** `ReplicaManager` knew only the groups of the log and the placement, and sweeps only running replicas.

**Fix.** A start lists the groups in the store. One that is in neither is deleted once its partition has a leader, so that a misplaced only copy is kept. A sweep waits for that deletion.

**Test.** `RecoveryTest.nodeThatHasLostItsLogDeletesTheStoresOfMovedReplicas`, `StoreContract.listsTheGroupsThatHaveRows`.

**Cost.** One seek for each partition at the start.
