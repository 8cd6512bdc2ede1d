# T93: the repeated purge of a lost patient has no pending devices

An independent tester (a model) found it. A tablet had admitted the patient after the backup, and still had it.

## Cause

The purge reserves the unknown patient without teams, and only a purge's teams were searched for devices.

## Fix

The directory marks a patient that a purge, legal hold or assignment creates while the cluster is closed. For such a patient, every store of every team is listed until it has synced
after the restore. A team's first pull after a restore takes an access epoch, and a store must confirm that one.

## Rejected

Doing so for every purge after a restore: one retired tablet would be pending for all of them.

## Test

`RepeatedChangesTest.purgeOfALostPatientListsEachStoreUntilItHasSyncedAgain`, and `cases/recovery/pending_devices_of_lost_patient`

## Cost

Such a status asks every team, and can list every tablet that has not synced. Each team's first pull after a restore waits for one more commit. Format: one command, and nullable
members of the rows of teams and of the directory. Speed was not measured.
