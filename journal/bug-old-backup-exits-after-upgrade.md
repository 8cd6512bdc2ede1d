# A `backup run` of 0.3.0 exited at its first snapshot after the upgrade

An independent tester (a model) found it. The command had kept running during the upgrade of the nodes.

## Cause

A snapshot has [a further phase and event](bug-late-notes-after-second-restore.md), which the old command cannot decode. The media type had not changed.

## Failed attempt

The manual got an upgrade step, which left a program that followed 0.3.0's manual without backups.

## Fix

The current format has the media type `application/vnd.epochsync.export.v2`. For `v1`, the server skips that phase.

## Test

`ExportApiTest.binarySnapshotHasTeamSettingsUnlessItsReaderIsOfAnEarlierRelease`. In one run outside CI, the programs of 0.3.0 kept `backup run` and `export --follow`
running through an upgrade. The new release restored the third later backup, with its write and its late note settings.

## Cost

A second media type. In a backup by the old command, the latest audit event decides a team's late note setting.
