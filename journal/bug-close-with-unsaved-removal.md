# T81: `close` threw after a purge that had arrived on a full disk

Found by an independent tester (a model). It threw `RejectedExecutionException`, and the purge stayed unsaved.

- **Cause.** `close` shut the scheduler down, and then saved the purge, which notifies the listeners of a rejected write.
- **Fix.** It closes the scheduler last. The TypeScript client has no scheduler to close.
- **Tests.** `FullDiskTest.savesPurgeOnCloseOnceThereIsSpace`.
- **Cost.** None.
