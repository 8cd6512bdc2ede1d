# The report of a copied target erases that of its original

An independent tester (a model) found it in an [attempt to fix moved targets](bug-moved-backups-never-expire.md). No release has it.

## Cause

The copy shared a backup with the original, so its report took that backup over. `backupsExpireAt` became null when the copy deleted it.

## Fix

A report changes none with another target ID. The cluster cannot tell a copy from a move, and a late null is the safer error.

## Test

`RestoreTest.keepsTheReportOfATargetWhoseCopyHasDeletedTheirBackup` and the case `copy_erases_report_of_original`

## Cost

The bug of moved targets is open again.
