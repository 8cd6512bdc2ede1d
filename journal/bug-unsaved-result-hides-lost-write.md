# The Java client stored a result of a lost history, and so lost the write

Found by an independent tester (a model), in 2 to 5 of 6 tablets. The TypeScript client, which keeps refused changes in order, lost none.

- **How it showed.** A tablet pushed a note on a full disk. The cluster was restored, and a colleague's write took the note's version. When the disk had space, the client reported `applied`, and the note was nowhere.
- **Cause.** The result waited in memory, so the replay saw a queued write and skipped it. The result was stored after the replay and after the colleague's change, where nothing checks it again.
- **Fix.** Results are discarded if a response has since named another history, and their writes are pushed again. For a restore that no header shows, an applied result that the storage had refused gets a status call.
- **Rejected by reading.** Pushing every such write again would repeat all uploads for as long as the disk is full.
- **Cost.** After a declared restore, such a write is held as `unconfirmed_replay`, like any whose answer was lost. Otherwise it costs one status call.
- **Tests.** `pushesWriteAgainWhoseUnsavedResultIsFromLostHistory` and `checksWriteWhoseVersionArrivedBeforeItsResultWasStored` in `FullDiskTest`
