# T97: `backupsExpireAt` is too early or null

An independent tester (a model) found it. It had three triggers, two of which the journal had suspected.

## Cause

1. The thread that reports also starts snapshots, and waited for an unavailable partition.
2. Reports were stored by path, which two machines can share.
3. A backup was dated by its own machine's clock, and a purge by the cluster's.

## Fix

1. A second thread reports. A node never returns a time in the past for a backup that is still reported.
2. Each target has a random ID, which is part of its name in the reports. Its first report replaces that of 0.3.0, and keeps the unexpired backups of that one.
3. The command dates and deletes backups by the earlier of its clock and the cluster's. A backup that is dated after its successor is reported with that one's start too.

## Rejected

Matching reports only by a shared backup, without an ID. That was the first fix, and [failed after a restore](bug-backup-report-outlives-restore.md).

## Test

`BackupTest.postponesTheExpiryWhileTheNextSnapshotCannotStart`, `BackupTest.datesABackupByTheClusterIfItsOwnClockIsAhead` and `RestoreTest.keepsTheReportsOfTwoTargetsWithOnePathApart`

## Cost

One request every 10 s, and the file `.target/id` in each target. The second rule applies from feature level 4. The report of a target that was emptied by hand now stays until the operator clears it, also if the path is used again.
