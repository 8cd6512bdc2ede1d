# Open: `backupsExpireAt` never becomes null after backups move to another volume

An independent tester (a model) found it in the [second fix of T97](bug-backup-report-outlives-restore.md), and another one found it for a move of some backups. No release has it.

## Cause

The target gets a new ID, [also if `.target` is copied](bug-copied-target-replaces-report.md), and its report under the old ID stays until the operator clears it.

## Failed attempt

A report also replaced one at its path with which it shared a backup. That fixed the move of all backups, but [erased the report of a copy's original](bug-copy-erases-report-of-original.md), so it was undone.

## Why no fix is possible

Take a target whose backups are copied to a new volume without its ID, and a `backup run` that then finds the copy at the same path. In one history the old volume is
destroyed. In the other it stays, unmounted or on a machine whose run is stopped. The run and the cluster see the same files and calls in both, but `null` is right
only in the first. An ID in each backup's directory, or the host's name, changes which copies look like moves, but two alternating disks of one host still do.
The status gives the cautious answer, and the operator's empty report is the missing fact. Release 0.3.0 answered `null` in both histories.

The same holds for a backup that was deleted after the one that a cluster is restored from. The restored report lists it until the target's `backup run` reports again, which is
step 5 of the restore. `restore` cannot drop it, because it may be reading a partial copy of the target.

## Test

The case `partly_moved_backups_never_expire`, which is expected to fail
