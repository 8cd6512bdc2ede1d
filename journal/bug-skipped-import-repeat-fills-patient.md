# The repeat of a skipped import writes its records after a record purge

An independent tester (a model) found it. Release 0.3.0 has it too.

## Cause

The repeat pushed the line's records, and only then compared its outcome with the stored one. After the purge of a patient's last record, that push filled the patient.

## Fix

A keyed import reads the line's stored outcome first, and skips the line again.

## Failed attempt

The first fix of skipped imports stored their outcome, but used it only to correct the report after a patient's purge.

## Test

The case `skipped_import_repeat_fills_patient`

## Cost

One directory read for each line of a keyed import that has records for an existing patient. Its time was not measured.
