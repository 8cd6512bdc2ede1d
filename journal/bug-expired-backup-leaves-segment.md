# T98: a deleted backup leaves a segment behind

An independent tester (a model) found it. With a slow S3 server, the segment arrived after the deletion, and `backup verify` failed.

## Cause

`BackupRunner` interrupted the replaced backup's writer, and deleted its files without waiting.

## Fix

The writer finishes its round, and the deletion waits for it. An interrupt would not do, because the server can complete an abandoned upload.

## Test

`BackupTest.deletesAnExpiredBackupOnlyAfterItsLastUpload`

## Cost

A deletion can start one round later.
