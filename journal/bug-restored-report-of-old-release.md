# A backup report of 0.3.0 stayed after a restore, or was taken over by another machine

An independent tester (a model) found it in the [second fix of T97](bug-backup-report-outlives-restore.md): after a restore of 0.3.0's disks, `backupsExpireAt` never became null. No release has it.

## Cause

The restored report had no target ID, and shared no backup with the new one, so it stayed for good.

## Failed attempt

Any report at its path replaced a report without an ID. Another machine with the same path then dropped its overdue backups, and `backupsExpireAt` was null too early.
An independent reviewer (a model) found that in the weakened input of `RestoreTest.keepsTheReportsOfTwoTargetsWithOnePathApart`.

## Fix

A report replaces one without an ID only if its target has had one of that report's backups. A new ID ends with the start time of the target's oldest backup, so the
evidence outlives that backup. The unexpired backups of the replaced report move into the new one.

## Open: copies from before that backup

Their report shares nothing with the target, which has no record of earlier backups. It is then exactly the report of another machine whose run has stopped, so no
rule is right for both. It stays until the operator clears it, which is the cautious answer. Copies that were taken for the upgrade are not affected.

## Test

In `RestoreTest`: `keepsTheReportsOfTwoTargetsWithOnePathApart` with its original input, `keepsOnlyTheUnexpiredBackupsOfAReplacedReport`,
`dropsTheRemainderOfAReportWithoutAnIdWhenItExpires`, and `restoredReportThatPrecedesEveryBackupOfTheUpgradeIsNotYetReplaced`, which expects its failure.
`BackupTest.idOfAnUpgradedTargetNamesItsOldestBackupAfterThatIsDeleted` covers the ID.

## Cost

The open case, which the failed attempt handled.
