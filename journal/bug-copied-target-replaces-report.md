# A copy of a target replaces its report, so `backupsExpireAt` is too early

An independent tester (a model) found it as a remainder of [T97](bug-backup-expiry-too-early.md).

## Cause

The copy has the file `.target/id`, so both machines report under one name, and the last report won.

## Fix

A report keeps those backups of the report that it replaces which expire more than a minute later. `backup run` reports a final expiry before it deletes a backup, so that is not kept.

## Rejected

An ID from the machine or the inode. It changes with each container or volume, and leaves reports that never expire.

Moving the kept backups of another ID into the new report. Two machines then replace each other's reports for good.

## Open: an overdue backup of the original

Take a target that is copied with its ID, or under 0.3.0, which has none. A run on the copy then deletes an expired backup. In one history the copy was a move, and the
original is destroyed. In the other the original stays, and its run is stopped. The run and the cluster see the same files and calls in both, so no rule is right
in both. Keeping the backup would make `backupsExpireAt` permanent after every move and every restart on another machine. The operator's deletion of the copy's ID is the missing fact.

## Test

`RestoreTest.keepsOnlyTheUnexpiredBackupsOfAReplacedReport`, and `overdueBackupOfAnOriginalIsNotYetKeptIfItsCopyHasTheSameId`, which expects its failure

## Cost

A backup that is deleted by hand counts until its reported expiry. While both copies have one ID, an overdue backup of one is missing from the report of the other.
