# Saving the form of an admission makes an earlier edit conflict

An independent tester (a model) found it in the [fix for such forms](bug-form-of-admission-rejected-after-restore.md). No release has it.

## Cause

Both clients gave the `createPatient` of the form's write to the earlier queued writes. With it, base version 0 means that the author saw no copy, although this one had seen imported values.

## Fix

A write with a history and base version 0 does not get `createPatient` from a later one.

## Test

The case `form-causes-false-conflict`

## Cost

None.
