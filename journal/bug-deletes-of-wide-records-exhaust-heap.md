# One small write that deletes wide records exhausted the heap

A lead of [an earlier fix](bug-whole-records-of-one-write-exhaust-heap.md), reproduced by a developer (a model). A write that deleted 28
records with 70,000 unseen fields each stopped a node with 384 MiB.

- **Cause.** `ConflictFinder` kept several objects for every unseen field of every deleted or whole record, until the end of the write.
- **Fix.** It reports a field that the write does not name during the scan. A push keeps one finding for each record, and a review does so
  beyond 50,000. For later operations on the record it keeps only as many hashes as one of them names.
- **Tests.** A scenario of `cases/memory/small_requests_with_large_loads`.
  `LargeReviewTest.planOfASmallWriteNamesOnlyTheRecordsOfManyUnnamedFields` guards the versions, and passes without the fix too.
- **Cost.** One more pass over a write that meets an unseen field. In such a review, `overwrites` can omit a deleted record. Not measured.
