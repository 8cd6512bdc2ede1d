# T36: the legal hold of a patient that a restore lost cannot be repeated

An independent tester (a model) found it. It got 404. A tablet then replayed the patient, and a purge succeeded.

## Cause

Only a purge reserved an unknown patient while the cluster was closed.

## Fix

A legal hold takes the same step.

## Test

`RepeatedChangesTest.legalHoldOfALostPatientBlocksItsPurgeAfterTheAdmissionIsReplayed`

## Cost

One more commit for each such call while the cluster is closed.
