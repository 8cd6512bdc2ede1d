# A permanently closed cluster refuses its export

An independent tester (a model) found it, and so did the case of the [fix that caused it](bug-majority-loss-breaks-revokes.md).

**Cause.** The node refused the administrators' whole service, which every call needs to check for a suspended caller.

**Fix.** The leaders refuse the commands that start a change. That also stops a call that has already passed its node.

**Test.** `LostHistoryTest.lossOfAMajorityClosesTheClusterOnlyIfPartitionsDisagree`, and `cases/recovery/majority_loss_breaks_revokes`

**Cost.** Such a change can take 8 s to get its 503.
