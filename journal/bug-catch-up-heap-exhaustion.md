# T40: a node ran out of heap while it caught up

Found by an independent tester (a model). A node with 512 MiB that had missed 800 MB of notes exited at each of four starts.

- **Cause.** Only the bulk writes of local leaders waited for checkpoints. A follower applied committed entries at any rate.
- **Fix.** `CheckpointBacklog` pauses the application of entries on a shard whose buffered changes, segments and changed pages
  exceed seven sixths of the `checkpoints` grant, and starts checkpoints at once. The entries wait in the log. Audit
  events, which had no charge, count too.
- **Rejected.** A check at the scheduler's interval, because a replay applies tens of megabytes in 200 ms. An exemption for
  small entries, because the last fragment of a message can be small and still complete 8 MB.
- **Tests.** `CheckpointBacklogTest`, `AuditLogTest.unstoredEventsAreBufferedChanges`, the tester's case `catch_up_heap_exhaustion`.
- **Cost.** A few additions for each entry. While checkpoints lag that far, live writes and access changes of the shard wait
  too. Not measured.
