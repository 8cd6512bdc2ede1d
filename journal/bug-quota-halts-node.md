# Open: a user quota on the store halts the node

An independent tester (a model) showed it by making the store's writes fail with `EDQUOT`. The node exited with 1 at its next flush, while it waits and resumes after `ENOSPC`.

- **Cause.** RocksDB resumes only after `ENOSPC`, and treats any other failed flush as fatal.
- **Failed attempt.** `FullDiskDetector` took "quota exceeded" for a full disk. The node then stayed up, but its store had not resumed 40 s after the error had ended, and the purge stayed `fenced`.
  That is worse than an exit, so it was undone. A real fix must reopen the store under its running replicas, which a restart does.
- **Promise.** docs/resources.md defines a shortage by the free space, which a quota leaves unchanged, so a developer (a model) first judged it a failed disk. It counts under L11, because the log treats the same error as a full disk.
  After a restart without the error, the node had its acknowledged write, erased the purge and applied a new write.
- **Test.** `cases/operations/quota_halts_node`, which is expected to fail. It injects the error, and uses no real quota.
