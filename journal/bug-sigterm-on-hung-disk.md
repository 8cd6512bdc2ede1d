# SIGTERM did not end a node whose disk hung

Found by an independent tester (a model). With `fsync` blocked, the process still ran after 70 s.

**Cause.** Only the handover had a timeout. `RocksDB.closeDatabase` has none.

**Fix.** The shutdown hook closes the node on another thread, and after 15 s calls `_exit`. A first version only returned from the hook, and the process still did not end, presumably because the exit handler of RocksDB joins its blocked threads. No process can exit from a sync in uninterruptible sleep.

**Test.** `cases/operations/sigterm_on_hung_disk`.

**Cost.** A close that lasts over 15 s ends like a crash, from which the next start recovers.
