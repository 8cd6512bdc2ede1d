# A duplicate grant undoes a later revoke while the cluster is closed

An independent tester (a model) found it in the first [fix of T32](bug-repeated-assignment-after-restore.md). No release has it.

## Cause

Every unversioned call to a closed cluster counted as a repeat, which the stored version could undo.

## Fix

Only a call that returns a patient to former teams counts. A revoke, a discharge and a move to a new team outlast the duplicate. If one of those was a repeat after all, the
error is on the safe side, and the next call's response says `outdated_source_version`.

## Test

`RepeatedChangesTest.duplicateOfAVersionedGrantUndoesNoNewRemoval`

## Cost

The operator must send such an ignored grant again without its version.
