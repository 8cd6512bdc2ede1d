# A starting node ran a suspended administrator's cluster calls

An independent tester (a model) found it with a loop of calls during a restart. A suspended user rotated the cursor key in 2 of 17 restarts, and more often after a move of the data directory.

**Cause.** The check of cluster calls took every failure but 403 for a success, so that they work before a restore. It also failed while the node had not joined, or had not decided whether its files are copies, and the call itself ran a moment later.

**Fix.** The check has its own entry, `ClusterNode.authorizeOperator`, which needs only a joined node. It skips only a cluster that awaits a restore, and every other failure refuses the call.

**Test.** `cases/answers/suspended_administrator_on_starting_node`.

**Cost.** `GET session` gets 503 until the node has joined. While its partitions do not run, a cluster call waits 1 to 4 s for the directory.
