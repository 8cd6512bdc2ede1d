# T18: a resumed import omits patients after a restore

An independent tester (a model) found it. The second run exited with 0, and a third of the patients were missing.

## Cause

It sent only the first batch of its checkpoint again, and trusted the rest. A restore can lose any batch, or any partition's part of one.

## Fix

Every batch is sent again, which changes no existing patient. The checkpoint only keeps the first run's patients from being reported as skipped.

## Rejected

- The history's ID in the checkpoint: an undeclared restore does not change it.
- A dry run with only the patients' IDs: it needs the same lookups as the import, and saves only bytes.

## Test

`AdminCommandTest.resumedImportSendsAPatientThatARestoreHasLost`. `importResumesAfterInterruption` required exactly two requests, which was the bug, and no longer counts them.

## Cost

A resumed import uploads the whole file again. Not measured.
