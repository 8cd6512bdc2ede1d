# An erasure filled the disk of the Java client permanently

Found by an independent tester (a model). With 4 MB of retained writes and 5,000 KiB free, a purge left no free space, and every
`write` and `sync` failed, also after a restart. The [stepwise move of the writes](bug-erasure-space-of-retained-writes.md) caused it.

- **Cause.** A step inserted its writes before it deleted them, so it grew the database. It could commit to the write-ahead log, and
  then lack the space for its checkpoint. Only a failed commit halved the step.
- **Fix.** A step reads and deletes its writes first, and the inserts reuse their pages.
- **Test.** `ErasureHistoryTest.movesWritesWithoutGrowingDatabase`.
- **Cost.** A step holds its writes, about 2 MiB, on the heap. Not measured.
- **Not tested.** Without free pages, the first step still grows the file by a copy of the table `copy` and a few pages.
