# A record purge fills the Java client's disk if `maxPageBytes` is above 4 MiB

An independent tester (a model) found it in the [fix for upgraded stores](bug-record-purge-of-upgraded-store.md).

## Cause

That fix compacted a whole patient if a segment exceeded 4 MiB, but a page of up to 8 MiB is one segment.

## Fix

The limit is 12 MiB, and only a segment that has the purged record causes a compaction. The test of that fix has a larger segment accordingly.

## Failed attempt

The higher limit alone. The tester's case still filled the disk.

## Test

`ErasureHistoryTest.keepsOversizedSegmentWithoutPurgedRecord`

## Cost

A record purge filters segments of up to 12 MiB in memory. If a larger one has the record, the purge still needs the patient's size in free space.
