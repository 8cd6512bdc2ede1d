# `backup run` tells the operator to read a backup that `backup audit` refuses

A developer (a model) suspected it from the code, and a test showed it. It happened if the disks were restored while a snapshot was running.

## Cause

The message named the backup whose cursors were lost, also an incomplete one. `backup audit` read only complete ones.

## Fix

The message also names the last complete backup of that history, and appears also if the cluster is closed already. `backup audit --backup ID` reads an incomplete backup, and says that it can lack events.

## Test

`BackupTest.namesTheCompleteBackupBesideAnIncompleteOneWithLostChanges`. No test runs `backup audit` on an incomplete backup.

## Cost

None
