# A `backup run` of 0.3.0 exits at its first snapshot after the upgrade

An independent tester (a model) found it. The command had kept running during the upgrade of the nodes.

## Cause

Backups use a binary format of their release, and a snapshot now has a further phase. The manual did not say to upgrade the command.

## Fix

The upgrade procedure has that step. The old command fails with an error and loses nothing: the new one continues its backup.

## Test

`ReleasedDataIT.backupOfAReleaseIsRestored` covers the old files. Nothing tests the old program.

## Cost

One upgrade step.
