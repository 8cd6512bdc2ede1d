# T44: the folds of one checkpoint exhausted the heap

Found by an independent tester (a model). Small updates to nine patients of 55 MB stopped all three nodes with 512 MiB at the
next checkpoint, and again after a restart.

- **Cause.** `Checkpoint.write` kept the rewritten pages of every fold in one `RowBatch`.
- **Fix.** The atomic batch takes folds and journal merges of up to 8 MiB in total. For any further fold it stores the journal
  and a marker. `JournalFold` then writes each in its own batch, one at a time in the process, and a load completes those that
  a crash has omitted. A journal row ends after 1 MiB.
- **Rejected.** Postponing folds to a later checkpoint, because the erasure of purged records depends on them. Writing pages
  ahead, because a handoff would send unreferenced ones, which no purge reaches.
- **Tests.** `JournalFoldTest`, the tester's case `concurrent_folds_heap_exhaustion`.
- **Cost.** The table `PENDING_FOLD`. A pending fold writes its newest entries once more. Not measured.
