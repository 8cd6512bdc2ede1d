# T100: a restarted backup archives nothing while one partition is unavailable

An independent tester (a model) found it. The journal had it as a limit.

## Cause

After a pause, the backup required every stream, because a node could have been declared lost meanwhile, which shortens only some logs.

## Fix

The manifest has the number of nodes that were declared lost. Every stream is required only if that has grown, which now also holds for a running backup.

The case still failed after that, when the stopped partition had the directory of the backup's user: the manifest has the cursor keys, and needs that user's
suspension check. A backup now accepts a manifest without keys to confirm the history, and does not archive it.

## Rejected

A timeout after which the other streams continue: the archive could then mix two histories of one patient.

## Test

`BackupTest.resumesWhileAnotherPartitionIsUnavailable` and `resumesOnlyWithEveryPartitionAfterANodeWasDeclaredLost`

## Cost

Format: a nullable member of the manifest. If every partition has a new leader, the backup still needs all of them, because that is how an undeclared restore looks.
