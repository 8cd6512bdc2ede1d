# `backupsExpireAt` never becomes null after a restore of old disk copies

An independent tester (a model) found it in the first [fix of T97](bug-backup-expiry-too-early.md). No release has it.

## Cause

A report replaced only one with which it shared a backup. The copies were older than `--retention`, so their report shared none, and stayed for good.

## Fix

A target has an ID, under which it is reported.

## Test

`RestoreTest.keepsTheReportsOfTwoTargetsWithOnePathApart` and `BackupTest.reportsATargetUnderOneNameThatNoOtherAtItsPathHas`

## Cost

One file in each target. That left [reports of 0.3.0](bug-restored-report-of-old-release.md) and [moved targets](bug-moved-backups-never-expire.md).
