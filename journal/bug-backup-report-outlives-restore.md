# `backupsExpireAt` never becomes null after a restore of old disk copies

An independent tester (a model) found it in the first [fix of T97](bug-backup-expiry-too-early.md). No release has it.

## Cause

A report replaced only one with which it shared a backup. The copies were older than `--retention`, so their report shared none, and stayed for good.

## Fix

A target has an ID, under which it is reported.

## Test

`RestoreTest.keepsTheReportsOfTwoTargetsWithOnePathApart` and `BackupTest.reportsATargetUnderOneNameThatNoOtherAtItsPathHas`

## Cost

One file in each target. A report in such old copies of 0.3.0 has no ID, and the operator must still clear it.
