# A record purge fills the Java client's disk if `maxPageBytes` is above 4 MiB

An independent tester (a model) found it in the [fix for upgraded stores](bug-record-purge-of-upgraded-store.md).

## Cause

That fix compacted a whole patient if a segment exceeded 4 MiB, but a page of 8 MiB can be one segment.

## Fix

The limit is 12 MiB. The test of that fix has a larger segment accordingly.

## Test

`ErasureHistoryTest.keepsSegmentOfLargestPageSizeForRecordPurge`

## Cost

A record purge filters segments of up to 12 MiB in memory.
