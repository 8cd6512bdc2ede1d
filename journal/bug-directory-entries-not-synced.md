# A strict power loss in a node's first run lost its whole store

An independent tester (a model) found it with a preloaded library that undoes everything that was not synced. After a sweep had deleted the log's
files, `store` was gone on all three nodes.

**Cause.** Nothing synced the directory entry of the new `store` until the next start. The same was missing for a new data directory, a new backup
target, a backup key, a backup's deletion, and the export's file and checkpoint.

**Fix.** `DurableFiles` syncs the entry of each directory that it creates, and the other places call it.

**Test.** `RocksStoreTest.syncsTheEntryOfANewDirectory`, `BackupTest.syncsTheEntriesOfANewTargetAndOfADeletedBackup` and
`ExportCommandTest.syncsTheEntryOfItsFileBeforeThatOfACheckpoint` observe the syncs through the flight recorder.

**Cost.** One more sync for each checkpoint of the export.
