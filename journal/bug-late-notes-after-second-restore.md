# T34: a second restore enables late notes again

An independent tester (a model) found it. Teams that had disabled them between two restores applied writes after lost access without a review.

## Cause

A restore derived the setting from the audit events in the order of the archive. Restored events are in the directory's partition and later ones in the team's, so they are in two streams.

## Fix

A snapshot has each team's setting, and only later changes override it. For a backup of 0.3.0, the audit event with the latest time decides.

## Rejected

Only sorting by time: the two clusters have different clocks.

## Test

`BackupTest.keepsALateNoteSettingThatChangedBetweenTwoRestores`, and `ReleasedDataIT.backupOfAReleaseIsRestored` for the older format

## Cost

Format: backups have the event `TeamSettings` and level 4, so 0.3.0 cannot read them. Each stream's snapshot has two more pages.
