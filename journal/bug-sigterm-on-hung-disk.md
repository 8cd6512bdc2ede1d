# SIGTERM did not end a node whose disk hung

Found by an independent tester (a model). With `fsync` blocked, the process still ran after 70 s.

**Cause.** Only the handover had a timeout. `RocksDB.closeDatabase` has none.

**Fix.** The shutdown hook closes the node on another thread, and waits for up to 15 s. No process can exit from a sync in uninterruptible sleep.

**Test.** `cases/operations/sigterm_on_hung_disk`.

**Cost.** A close that lasts over 15 s ends like a crash, from which the next start recovers.
