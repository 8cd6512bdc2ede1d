# One small write with `wholeRecords` exhausts a node's heap

An independent tester (a model) found it. The fix of T15 caused it, and no release has it.

## Cause

The check of whole records without an operation kept a finding for each unseen field of all of them. The limit of 50,000 applied only after a whole write.

## Fix

Each such record is checked alone. A push stops at the first conflict, and a review merges a record's findings at once when they exceed the limit. A write that deletes or updates each of those records had [the same bug](bug-deletes-of-wide-records-exhaust-heap.md).

The console also printed "undefined" for an overwrite that names only its record. It now prints "fields", which has no test.

## Test

The case `whole_records_of_one_write_exhaust_heap`

## Cost

One finder for each such record. Its time was not measured.
