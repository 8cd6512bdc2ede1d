# T103: overlapping exports corrupt their file

An independent tester (a model) found it. Both runs exited with 0.

## Cause

Neither the file nor its checkpoint was locked. `backup run` had the same gap if the two runs wrote different backups.

## Fix

`export` locks both, and `backup run` locks a directory target. The second run exits with 1.

## Test

`ExportCommandTest.refusesASecondRunOnItsFileOrItsCheckpoint` and `BackupTest.refusesASecondRunOnOneDirectory`

## Cost

An empty lock file beside the checkpoint, and one in the target. S3 needed a [lease](bug-second-backup-on-s3.md).
