# A copy of a target replaces its report, so `backupsExpireAt` is too early

An independent tester (a model) found it as a remainder of [T97](bug-backup-expiry-too-early.md).

## Cause

The copy has the file `.target/id`, so both machines report under one name, and the last report won.

## Fix

A report keeps those backups of the report that it replaces which expire more than a minute later. `backup run` reports a final expiry before it deletes a backup, so that is not kept.

## Rejected

An ID from the machine or the inode. It changes with each container or volume, and leaves reports that never expire.

Moving the kept backups of another ID into the new report. Two machines then replace each other's reports for good.

## Test

`RestoreTest.keepsOnlyTheUnexpiredBackupsOfAReplacedReport`

## Cost

A backup that is deleted by hand counts until its reported expiry. While both copies have one ID, an overdue backup of one is missing from the report of the other.
