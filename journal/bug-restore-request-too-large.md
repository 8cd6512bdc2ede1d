# T17: a verified backup cannot be restored

An independent tester (a model) found it. `restore` got 413 for one patient with 70,000 purged record IDs, and for 300 patients of 64 teams.

## Cause

Batches were cut by an estimate that ignored team lists, and each chunk of a patient carried all its purged IDs.

## Fix

`Restorer` cuts batches by their encoded size. The purged IDs go ahead of the chunks, 10,000 to an item, and the partition collects them in the copy's announcement.

## Test

`BackupTest.restoresAPatientWhosePurgedRecordIdsExceedARequest`, and `cases/recovery/restore_shared_patients`

## Cost

A restore encodes each item twice. Not measured. Format: the log has the new item `PurgedRecords`.
