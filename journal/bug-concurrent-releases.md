# Concurrent releases exhausted the heap

Found by an independent tester (a model), with one batch of 20 releases of 22 MB and a heap of 384 MiB.

- **Cause.** Each release was limited, but a leader decided any number of them at once.
- **Fix.** `ReleaseQueues` starts a release only while the running ones of its shard have less than 4 MiB of held writes and records.
- **Test.** `cases/memory/concurrent_releases_heap_exhaustion`.
- **Cost.** Releases for patients above 64 KiB can wait for each other, and up to 20 s for one whose partition has no quorum. Speed was not measured.
