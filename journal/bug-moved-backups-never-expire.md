# `backupsExpireAt` never becomes null after backups move without `.target`

An independent tester (a model) found it in the [second fix of T97](bug-backup-report-outlives-restore.md). No release has it.

## Cause

The target got a new ID, and its report under the old ID stayed for good.

## Fix

A report also replaces one at its path with which it shares a backup.

## Test

`RestoreTest.keepsOnlyTheUnexpiredBackupsOfAReplacedReport`

## Cost

None beyond that of the [rule for copies](bug-copied-target-replaces-report.md).
