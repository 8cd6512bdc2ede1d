# A user quota on the store halts the node

An independent tester (a model) showed it by making the store's writes fail with `EDQUOT`. The node exited with 1 at its next flush, while it waits and resumes after `ENOSPC`.

- **Cause.** RocksDB resumes only after `ENOSPC`, and treats any other failed flush as fatal.
- **Failed attempt.** `FullDiskDetector` took "quota exceeded" for a full disk. The node then stayed up, but its store had not resumed 40 s after the error had ended, and the purge stayed `fenced`.
  That is worse than an exit, so it was undone. A real fix must reopen the store under its running replicas, which a restart does.
- **Outside the promises.** L11 covers a shortage, which docs/resources.md defines as "Less than `limits.minFreeDiskMegabytes` (1024) is free". A user quota leaves the free space unchanged,
  so its error is a failed disk, and B2 applies. After a restart without the error, the node had its acknowledged write, erased the purge and applied a new write.
