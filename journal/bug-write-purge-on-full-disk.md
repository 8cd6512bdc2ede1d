# On a full disk, the Java client listed a purged write with its text

An independent tester (a model) found it by purging a discarded write of 60 KB.

**Cause.** A purge that a status call or a push result reports took effect only in the transaction that stores the response. Only a page's removals were kept in memory.

**Fix.** If that transaction fails, the purge joins the unsaved removals, which every read applies and a later transaction saves. After a restart on a disk that is still full, it applies again with the next status call.

**Test.** `SyncClientTest.purgeOfWriteIsHiddenOnFullDiskAndStoredLater`.

**Cost.** None.
