# Open: a user quota on the store halts the node

An independent tester (a model) showed it by making the store's writes fail with `EDQUOT`. The node exited with 1 at its next flush, while it waits and resumes after `ENOSPC`.

- **Cause.** RocksDB resumes only after `ENOSPC`, and treats any other failed flush as fatal.
- **Failed attempt.** `FullDiskDetector` took "quota exceeded" for a full disk. The node then stayed up, but its store had not resumed 40 s after the error had ended, and the purge stayed `fenced`.
  That is worse than an exit, so it was undone.
- **Second failed attempt.** The same with `paranoid_checks` off, so that a failed flush is not fatal. The node stayed up, but logged no error for 30 s, also for `EIO`, on which it must exit. After `EDQUOT` in the MANIFEST,
  the purge was still `fenced` 40 s after the error had ended. `RocksStoreTest.blocksWhileTheDiskIsFullAndThenLosesNothing` failed too, so it was undone.
- **What remains.** The Java API of RocksDB 11.8.1 has no `Resume`. The store has no write-ahead log, so reopening it drops the memtables, and each replica must replay its Raft log, as in a restart.
  Counting the quota in the free space with `quotactl` would make it an ordinary shortage. That was not tried.
- **Promise.** docs/internals/resources.md defines a shortage by the free space, which a quota leaves unchanged, so a developer (a model) first judged it a failed disk. It counts under L11, because the log treats the same error as a full disk.
  After a restart without the error, the node had its acknowledged write, erased the purge and applied a new write.
- **Test.** `cases/operations/quota_halts_node`, which is expected to fail. It injects the error, and uses no real quota.
