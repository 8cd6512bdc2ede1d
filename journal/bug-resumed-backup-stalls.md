# T100: a restarted backup archives nothing while one partition is unavailable

An independent tester (a model) found it. The journal had it as a limit.

## Cause

After a pause, the backup required every stream, because a node could have been declared lost meanwhile, which shortens only some logs.

## Fix

The manifest has the number of nodes that were declared lost. Every stream is required only if that has grown, which now also holds for a running backup.

The case still failed in a third of its runs: those in which the stopped partition had the directory of the backup's user. A node remembers that a user is not
suspended only under a lease, and its leases had ended during the restart. It now takes new ones if the directory is silent for 0.5 s.

## Rejected

- A manifest without cursor keys, which needs no suspension check. It was built first, and the pages then waited for the same check.
- A timeout after which the other streams continue: the archive could then mix two histories of one patient.

## Test

`BackupTest.resumesWhileAnotherPartitionIsUnavailable` and `resumesOnlyWithEveryPartitionAfterANodeWasDeclaredLost`, and `SuspensionOutageTest`

## Cost

Format: a nullable member of the manifest. If every partition has a new leader, the backup still needs all of them, because that is how an undeclared restore looks.
