# T16: a backup continues into an empty mount point

An independent tester (a model) found it. After the target's volume was unmounted, `backup run` kept a lag below 1 s, but the target had no snapshot.

## Cause

`DirectoryStore` created a missing directory for each file, and nothing checked that the earlier segments still existed. An emptied bucket or a
target that was rolled back has the same effect.

## Fix

After each segment, `Archive` requires the backup's first and previous segments. Otherwise the command exits with 1, before it reports the new position.

## Rejected

Not creating the directory: it does nothing for S3, or for a mount point that has an old copy of the directory.

## Test

`BackupTest.failsIfTheTargetLosesASegment`

## Cost

Two `stat` calls, or two S3 listings of one key, for each segment. Not measured. A segment in the middle that disappears is still found only by `backup verify`.
