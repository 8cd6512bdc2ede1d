# Open: `backupsExpireAt` never becomes null after backups move without `.target`

An independent tester (a model) found it in the [second fix of T97](bug-backup-report-outlives-restore.md), and another one found it for a move of some backups. No release has it.

## Cause

The target gets a new ID, and its report under the old ID stays until the operator clears it.

## Failed attempt

A report also replaced one at its path with which it shared a backup. That fixed the move of all backups, but [erased the report of a copy's original](bug-copy-erases-report-of-original.md), so it was undone.

## Left to try

An ID that a move cannot omit, such as one in each backup's directory. A copy must then still get another one.

## Test

The case `partly_moved_backups_never_expire`, which is expected to fail
