# T14: a truncated MANIFEST deleted the table files

Found by an independent tester (a model). With one replica, the start destroyed the only copy.

**Cause.** RocksDB takes a truncated MANIFEST for an interrupted write, and deletes the files that it no longer lists.

**Fix.** Each flush records its sequence number in `store/FLUSHED`. A start first opens the database read-only, and compares that number and the table files. A store of an earlier release gets the file at its first start, so damage before that start is detected only if a listed file is missing.

**Rejected.** The first test expected a refusal for every truncation, but cutting only the last byte loses no row.

**Test.** `RocksStoreTest.reportsATruncatedManifestAndKeepsTheTableFiles`.

**Cost.** One more sync for each flush, and a second read of the MANIFEST at the start. Not measured.
