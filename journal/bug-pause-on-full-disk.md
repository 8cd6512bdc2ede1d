# The pause for checkpoints stopped all reads on full disks

Found by an independent tester (a model). The fix of [T40](bug-catch-up-heap-exhaustion.md) caused it. The disks filled while a
checkpoint stored an import of 7.2 MB for 64 teams, and pulls of an unrelated team got no response until space was freed.

- **Cause.** Each mirror's message was charged in full although they share their bytes, so the entry counted 460 MB. The checkpoint
  blocked on the disk, the pause never ended, and reads waited for the applied index.
- **Fix.** A `SharedTail` is charged once. While the log's disk is full, the limit of the pause is twice as high.
- **Same mistake.** A pending fold held the lock that large exports need during its write, which can block. It no longer does.
- **Rejected.** No pause at all on a full disk, because a node with a long unapplied log would run out of heap again.
- **Tests.** `LargeMessageTest.undeliveredFragmentsAreChargedUntilTheyAreTrimmed`,
  `JournalFoldTest.foldIsWrittenWithoutTheLockThatExportsNeed`, `cases/memory/pause_on_full_disk_stops_reads`.
- **Cost.** One more object for each message. Not measured.
- **Left.** A node whose unapplied entries exceed the higher limit too serves no reads of their partitions until it has space.
