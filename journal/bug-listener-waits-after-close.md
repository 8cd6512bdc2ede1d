# A Java listener that waited for a sync waited for ever after `close`

A developer (a model) found it in the [fix of T79](bug-listener-wait-stops-client.md). No release has it in this form.

**Cause.** The future of a finished sync follows its notifications, or else its timeout. `close` stopped that timer, and completed only the unfinished syncs.

**Fix.** `close` and `wipe` complete the finished ones too.

**Test.** `SyncClientTest.closeCompletesFinishedSyncWhoseNotificationsAreBlocked`.

**Cost.** None.
