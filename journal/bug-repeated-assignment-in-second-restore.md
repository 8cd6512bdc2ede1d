# A duplicate assignment in a second restore undoes a move from the first

A developer (a model) suspected it from the code, and a test showed it.

## Cause

The teams that [a repeated assignment may add again](bug-repeated-assignment-after-restore.md) were remembered beyond the opening, and applied when the cluster next closed.

## Fix

They are remembered with the ID of their history.

## Test

`RepeatedChangesTest.duplicateOfAVersionedGrantUndoesNoMoveOfAnEarlierRestore`

## Cost

Format: a member of the operation, and a nullable one of the directory's row.
