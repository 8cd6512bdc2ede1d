# T99: `backup verify` reports a backup that expires meanwhile as damaged

An independent tester (a model) found it. It exited with 1 for an intact target.

## Cause

It did not look for a deletion after a file was missing.

## Fix

`Archive.readStates` skips a backup whose deletion has started. If it has no complete backup yet, it lists the target again for the successor.

## Test

`BackupTest.verifiesTheSuccessorOfABackupThatIsDeletedMeanwhile`

## Cost

None.
