# T31: a backup misses the restore of a copy from between two declared restores

An independent tester (a model) found it. The cluster stayed open and served purged text.

## Cause

`RestoreDetector` took any history for a newly declared one unless a backup in the target had exactly that history.

## Fix

It also reads each backup's manifest, which lists the histories before it.

## Test

`BackupTest.declaresTheRestoreOfACopyFromBetweenTwoDeclaredRestores`

## Cost

One segment of each backup is read when a cursor is lost. A copy from a branch that no backup in the target descends from, because a still older copy
was restored in between, still looks like a declared restore. Declarations have no order that would tell.
