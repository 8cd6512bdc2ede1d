# `backup run` deletes the backup that it has told the operator to read

An independent tester (a model) found it. After an undeclared restore with a short `--retention`, the list of the lost purges was gone within seconds.

## Cause

The snapshot of the rolled-back cluster counted as that backup's replacement.

## Fix

The manifest says whether the cluster is closed, and no backup is deleted while it is closed after a restore from copies of disks. The first version also kept them after a
restore from a backup, whose changes the cluster has; `RecoveryDrillIT` showed that.

## Test

`BackupTest.keepsTheExpiredBackupWithTheLostChangesUntilTheClusterIsOpened`

## Cost

A backup can outlast its retention until the cluster is opened. Format: a nullable member of the manifest.
