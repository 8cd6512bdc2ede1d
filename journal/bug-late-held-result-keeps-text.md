# A sync succeeded while a lost patient's held write was still in the files

An independent tester (a model) found it in a random load, in both clients. A push's response was lost, the device was revoked, and the repeat was answered after the removal and its status call.

**Cause.** Only a status call confirms a loss, and a push result requested one only for an applied write.

**Fix.** Every result that leaves text without a copy of its patient requests a status call, for which the sync waits.

**Test.** `SyncClientTest.heldResultAfterRemovalIsCheckedInTheSameSync`, and `removals.test.js`.

**Cost.** One more status call in that case.
