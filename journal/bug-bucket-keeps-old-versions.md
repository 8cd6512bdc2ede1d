# A bucket with versioning kept expired backups, while `backupsExpireAt` was null

A developer (a model) found it by reading `S3Store`, and reproduced it on MinIO. Release 0.3.0 has it too.

## Cause

In such a bucket, a deletion without a version ID only adds a delete marker.

## Fix

The deletion of a backup also deletes each old version under its prefix. If the bucket refuses, the backup stays in the report as overdue, and the run
retries. A refused listing counts only after a deletion has returned a delete marker, so a bucket without versioning needs no new permission.
At its start, a run reports the backups that exist only as old versions, and deletes them when they expire.

## Rejected

- Exiting after a refusal. A bucket with an object lock would get no further backups.
- Deleting such versions at the start. MinIO lists a prefix that has only delete markers, so a backup that was deleted by mistake would be lost for good.

## Test

`VersionedBucketIT` and `BackupTest.reportsAnExpiredBackupUntilItsOldVersionsAreDeleted`. Amazon S3 itself was not tested.

## Cost

Two permissions, and one request for each old version and delete marker. Without `s3:ListBucketVersions`, a run can miss what 0.3.0 has left.
