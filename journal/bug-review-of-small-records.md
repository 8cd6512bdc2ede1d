# The review or release of many small records exhausted the heap

Found by an independent tester (a model), with a group of 600,000 records and a heap of 384 MiB.

- **Cause.** The limit of a review counted encoded bytes. A plan has several objects for each record, which are far larger than a small record.
- **Fix.** Each record ID of a write counts 192 bytes more, and the count no longer holds all IDs at once.
- **Test.** `LargeReviewTest.manySmallRecordsCountByTheirDecodedSize`.
- **Cost.** Such a group gets 413 or 409 until the heap is larger: from about 125,000 records with 384 MiB, where an idle node had released 330,000. It can still be discarded. Speed was not measured.
