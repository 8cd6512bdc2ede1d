# A copy of a target replaced its report, so `backupsExpireAt` was too early

An independent tester (a model) found it as a remainder of [T97](bug-backup-expiry-too-early.md).

## Cause

The copy has the file `.target/id`, so both machines reported under one name, and the last report won.

## First fix

A report keeps those backups of the report that it replaces which expire more than a minute later. `backup run` reports a final expiry before it deletes a backup, so that is not kept.
That left the overdue backups of an original whose run is stopped.

## Wrong argument

That no rule can be better, because a copy and a move look alike. They do, but both differ from the original: a copied file has another creation time.
So the cautious answer, which [moves without the ID](bug-moved-backups-never-expire.md) get, is possible for both.

## Fix

A target's ID starts with the creation time of `.target/id`, or in a bucket with a hash of its location and its server's host, port and path. A copy therefore reports under its own ID, and leaves the original's report.
A restart, another container, another mount path and a rename keep the ID.

An independent tester (a model) found a gap: the hash first lacked the server, so a bucket with the same name on a second one replaced the report. So did one behind another path of the same gateway. `S3StoreTest` covers both.

## Rejected

An ID from the machine or the inode, which changes with each container or mount.

Moving the kept backups of another ID into the new report. Two machines then replace each other's reports for good.

## Open: copies that equal their original

A snapshot of a block device keeps the creation time, and so does a copy that preserves modification times on a file system without creation times. Two servers can have one address, such as `localhost`.
A run on such a copy sees the same files and calls as a run on the original, whose deletions must count, so no rule is right for both. The same holds for the first run of 0.4.0
on a copy from before the upgrade, because 0.3.0 recorded nothing but the path. The operator's deletion of the copy's ID, after the original has reported, is the missing fact.

## Test

`BackupTest.reportsACopyUnderAnotherIdAndARenamedTargetUnderItsOwn` and the case `copy_erases_report_of_original`. In `RestoreTest`: `keepsOnlyTheUnexpiredBackupsOfAReplacedReport`,
and `overdueBackupOfAnOriginalIsNotYetKeptIfItsCopyHasTheSameId`, which expects its failure.

## Cost

After a move to another volume or bucket, or a change of its server's URL, the old report counts until the operator clears it, also if `.target` has moved too. The manual of 0.3.0 already asks for that call after the deletion of a target.
A backup that is deleted by hand counts until its reported expiry.
