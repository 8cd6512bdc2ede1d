# T41: a write to a patient of many teams caused a crash loop

Found by an independent tester (a model). An import of 8 MB into a patient of 64 teams stopped nodes with 600 MiB, and again
after each restart. So did a release, and 64 pushes of 1 MB to patients of 8 teams.

- **Cause.** Each mirror's outbox had its own copy of the write, and a checkpoint put all copies into one batch. Each
  destination's inbox kept its partial message on the heap. Each partition also kept the buffer in which it had encoded its last
  segment record, of up to 16 MB. None of that was charged.
- **Fix.** `MessageEncoder` lets the messages of one entry share their bytes. Fragments in outboxes and inboxes count as
  buffered changes, and leave memory with their checkpoint. Outbox fragments are written ahead of the atomic batch, 4 MiB at a
  time; a load ignores those beyond the stored last sequence. `OutboxShipper` reads a batch only when it is admitted, and
  batches above 16 KiB share a window for each shard. Sequences and outcomes are unchanged, so old logs replay.
- **Failed attempt.** The first fix missed the segment's buffer, and the case passed, because it ends 15 s after a 503. Nodes
  that were started on a directory of 0.3.0 ran longer, and exited. That buffer is now dropped after its use.
- **Rejected.** Storing the shared bytes once, which leaves the outboxes of a stalled mirror on the heap.
- **Tests.** `LargeMessageTest`, `TeamSegmentTest.largeRecordLeavesNoBufferBehind`, the tester's case `shared_patient_crash_loop`.
- **Cost.** The table `INBOX_FRAGMENT`, and a nullable component in the rows of outboxes and inboxes. One more copy of each
  message. A batch that outlives a checkpoint is read from the store, and the stored part of a message above 256 KiB is read on
  the state thread. Not measured.
