# T45: record purges caused a crash loop

Found by an independent tester (a model). A batch that purged one record in each of 256 patients of 4 MB stopped each leader in
turn. So did three purges of 10,000 records in patients of 64 teams.

- **Cause.** `PurgeDecider` pinned the images of all patients of a delivery. For a shared patient, each team got its own copy of
  the IDs in an outbox, and mirrors applied them faster than checkpoints released their roster pages and removals.
- **Fix.** A delivery ends when its purged patients exceed 4 MiB, and the source sends the rest again. The messages share their
  bytes ([T41](bug-shared-patient-crash-loop.md)), purged IDs are charged by their length, and changed pages count toward the
  pause of [T40](bug-catch-up-heap-exhaustion.md).
- **Tests.** `PurgeDeliveryTest`, the tester's case `record_purge_batch_heap_exhaustion` and the tester's case `record_purge_of_shared_patient`.
- **Cost.** Purges of many large patients take more log entries. Not measured.
