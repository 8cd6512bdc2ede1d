# T34: disabled late notes were enabled again

Found by an independent tester (a model). A call that enabled late notes took effect and got 503. Its repeat with the same key undid a later
call that disabled them.

**Cause.** `CallKeys.runOnce` committed the effect and the result separately, in different partitions.

**Fix.** `Command.RunOnce` applies a setting and stores its result in one commit of the team's partition, or returns the stored result. A
team's creation stores its result before its effect, which is safe to repeat.

**Test.** `DelayedAdminCallTest.repeatOfAnInterruptedCallHasTheFirstEffectAndResult`, and the case `late_notes_call_repeated`.

**Cost.** A new command.

[A second restore](bug-late-notes-after-second-restore.md) had the same effect, from another cause.
