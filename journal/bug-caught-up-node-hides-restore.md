# An empty node that has caught up from copies hides a restore

An independent tester (a model) found it with six nodes, after the [fix for empty nodes](bug-empty-node-hides-restore.md). The cluster stayed open, and served purged text.

## Cause

Two undecided copies were a majority of the empty node's groups, and filled it before a majority of all nodes had started. It then served that data itself, and one
node with current files was enough to show a move. A developer (a model) found two more ways by reading:

- A node that had been down since the copy had its original files too.
- A copy of a running node can miss the marker while that is replaced, and a directory without a marker counted as one of release 0.3.0.

## Fix

- An undecided copy starts only its controller replica, so no node catches up from it or serves its data.
- A move needs current files on most of the nodes that have a voter. Half without them close the cluster, whatever the others have.
  A node with a new ID has no voter until it has caught up, so it is not counted. A copy closes nothing while a peer has a newer list of nodes.
- The permanent file `created-required` makes a missing marker count as a copy.

Storing "started empty" until a current node has answered was rejected: the empty node would still have served what the copies gave it.

An independent tester (a model) then found three gaps in that fix:

| Gap | Fix |
| --- | --- |
| A moved copy counted as current at once, so restoring one node after the other stayed hidden. | It counts, and replaces its marker, only after it has caught up. |
| A move needed only half of the nodes, so two of four that had been down hid a restore in place. | Half of the nodes without current files now close the cluster, except one of two. |
| Copies of a permanently closed cluster never started their partitions, because no restore is declared there. | That closure decides the check too. |

If most nodes were down from the copy until a restore in place, it equals a move of a minority, which must not close the cluster. That stays undetected, as a snapshot of block devices does.

## Tests

`cases/recovery/caught_up_node_hides_restore`, the scenario "the copy has missed the marker" of `undetected_restore_serves_purged_data`, `CopiedFilesTest`, `LostHistoryTest.partitionOnAnOldDiskAppliesNoAnswerToALostRequest` and `CopyMarkerTest`.
A scenario with a new node ID passed before the fix too, and was not kept.

## Cost

Half of the nodes that are moved at once close the cluster also if the others are current. A moved node waits until most nodes answer. Format: the file `created-required`.
