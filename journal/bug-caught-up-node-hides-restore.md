# Open: an empty node that has caught up from copies hides a restore

An independent tester (a model) found it with six nodes, after the [fix for empty nodes](bug-empty-node-hides-restore.md). The cluster stayed open, and served purged text.

**Cause.** Two undecided copies were a majority of the empty node's groups, and filled it before a majority of all nodes had started. It then counted as a node with current files.

**Left to try.** No fix was attempted. A node that has started empty could count only after a node with current files has answered it, or after it has taken part in creating the cluster.

**Test.** `cases/recovery/caught_up_node_hides_restore`, which is expected to fail.
