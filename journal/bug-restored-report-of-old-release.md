# `backupsExpireAt` never becomes null after a restore of disk copies of 0.3.0

An independent tester (a model) found it in the [second fix of T97](bug-backup-report-outlives-restore.md). No release has it.

## Cause

The restored report had no target ID, and shared no backup with the new one, so it stayed for good.

## Fix

Any report at its path replaces a report without an ID, and keeps the unexpired backups of that one.

## Test

`RestoreTest.keepsOnlyTheUnexpiredBackupsOfAReplacedReport`

## Cost

If that report came from another machine with the same path, its overdue backups do not count until that machine reports again.
