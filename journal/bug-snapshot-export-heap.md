# T53: a leader that sent a snapshot ran out of heap

Found by an independent tester (a model). It exited during reassignments with 384 MiB.

**Cause.** `RowExport` kept up to 256 MiB of overwritten rows in the heap, for each transfer.

**Fix.** The values go to an unlinked file, and only the keys stay in the heap, up to 1/48 of it. Closing an export no longer takes the store's write lock, which a write keeps on a full disk.

**Rejected.** A lower limit, which would repeat transfers under load without end. Rows in RocksDB, which every erasure would have to find.

**Test.** `RocksStoreTest.exportOutlastsMoreOverwrittenRowsThanASmallHeapHolds`.

**Cost.** Up to 4 GiB of disk for each transfer. Not measured.
