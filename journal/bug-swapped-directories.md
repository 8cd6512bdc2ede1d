# T12: nodes on each other's directory deleted their replicas

Found by an independent tester (a model). Without `log/cluster-view`, two swapped nodes lost acknowledged writes, and the status was settled.

**Cause.** Only that file was checked for the node ID. The log's members then differed from the placement, which means "delete".

**Fix.** `StartupCheck.checkIdentity` reads the owner from the log, before any file is opened for writing. A directory with a log or a store no longer counts as new, so it cannot help to create a cluster, whose placement would delete its replicas too. The new file `log/cluster-id` refuses the directory of another cluster in the same way.

**Test.** `IdentityTest.logOfAnotherNodeIsRefusedWithoutTheCacheFile`, `logOfAnotherClusterIsRefusedWithoutTheCacheFile`, `directoriesWithLogCreateNoCluster`.

**Cost.** A start reads the newest log file twice. Not measured.
