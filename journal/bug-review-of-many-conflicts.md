# The review of a group with many conflicting fields exhausted the heap

Found by an independent tester (a model), with 1.4 million conflicts in a group of 24 writes and a heap of 384 MiB.

- **Cause.** A plan kept several objects for each conflicting field, and the review listed all of them.
- **Fix.** From the write at which a plan exceeds 50,000 conflicts and overwrites, it keeps one for each record, like the response to a push.
  That one has the version of the last stored change, so a release is refused in the same cases.
- **Test.** `LargeReviewTest.planNamesOnlyTheRecordsOfConflictsBeyondItsLimit`.
- **Cost.** Such a review names fewer fields. It still has the current and the resulting values. Speed was not measured.
