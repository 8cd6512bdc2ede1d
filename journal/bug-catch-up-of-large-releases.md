# A node that had missed large releases ran out of memory while it caught up

Found by an independent tester (a model), with 16 releases of 22 MB and a heap of 384 MiB. The fix of T59 caused it.

- **Cause.** The entry of a large release has only references. Each partition loaded the writes of its next entry at the same time, and
  the pause for checkpoints counts only what has been applied.
- **Fix.** `ReleaseQueues` lets one such entry of a shard load at a time. A large release also ends its log entry.
- **Test.** `cases/memory/catch_up_of_large_releases`. It has 26 releases, with which three starts in a row failed without the fix. With 16, one run passed without it.
- **Cost.** A shard applies large releases one after another. One that stalls delays the next by up to 20 s. Speed was not measured.
