# An empty node that has caught up from copies hides a restore

An independent tester (a model) found it with six nodes, after the [fix for empty nodes](bug-empty-node-hides-restore.md). The cluster stayed open, and served purged text.

## Cause

Two undecided copies were a majority of the empty node's groups, and filled it before a majority of all nodes had started. It then served that data itself, and one
node with current files was enough to show a move. A developer (a model) found two more ways by reading:

- A node that had been down since the copy had its original files too.
- A copy of a running node can miss the marker while that is replaced, and a directory without a marker counted as one of release 0.3.0.

## Fix

- An undecided copy starts only its controller replica, so no node catches up from it or serves its data.
- A move needs current files on half of the nodes that have a voter. A majority without them closes the cluster, whatever the others have.
  A node with a new ID has no voter until it has caught up, so it is not counted. A copy closes nothing while a peer has a newer list of nodes.
- The permanent file `created-required` makes a missing marker count as a copy.

Storing "started empty" until a current node has answered was rejected: the empty node would still have served what the copies gave it.

## Tests

`cases/recovery/caught_up_node_hides_restore`, the scenario "the copy has missed the marker" of `undetected_restore_serves_purged_data`, `CopiedFilesTest` and `CopyMarkerTest`.
A scenario with a new node ID passed before the fix too, and was not kept.

## Cost

A majority that is moved at once closes the cluster also if another node is current. A moved node waits until half of the nodes answer. Format: the file `created-required`.
