# An erasure needed twice the space of all local writes

Found by an independent tester (a model). With 12 MB of retained writes and 20 MB free, the purge of a tiny patient filled the disk and
failed every sync of the Java client.

- **Cause.** One transaction copied `local_write` twice, and its log stayed after the failure.
- **Fix.** `FileEraser` renames the table and moves its rows in steps of at most 2 MiB, which halve after a failure. The log is
  truncated between steps. Reads and writes use both tables until the move ends.
- **Tests.** `ErasureHistoryTest.erasesWithJournalFarSmallerThanWrites` and `keepsAndChangesWritesDuringInterruptedErasure`.
- **Cost.** Format version 5, because release 0.3.0 would not see the writes in `old_local_write`. Speed was not measured.
