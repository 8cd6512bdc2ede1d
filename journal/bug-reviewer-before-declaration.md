# T30: reviewers read purged text while a restore is being declared

An independent tester (a model) found it. Nodes had started on copies of disks with `cluster.restoreName`, and the controller had no majority yet.

## Cause

Only the tablets' service checked the node's pending declaration. Reviews, purges and legal holds read the committed history, which was still open.

## Fix

`ClusterNode` refuses every data service with 503 until the controller has the declaration. A purge of a lost patient therefore no longer gets 404 in that time.

## Test

`RestoreTest.nodeServesNoReviewUntilTheControllerHasItsDeclaration` in the simulation

## Cost

Administrators' data calls wait for the controller at the first start after such a restore.
