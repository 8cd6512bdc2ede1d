# `node ok-to-stop` approves a stop while the remaining replicas cannot reach each other

An independent tester (a model) found it with five nodes. After the stop of the leader, its two followers elected none.

**Cause.** `isCaughtUp` described only each follower's link to the leader. Followers exchange no message, so nothing showed that their own link was cut.

**Fix.** Nodes [probe each other](bug-full-node-blocks-repair.md). `isCaughtUp` is false for two replicas of a group whose nodes both report the other as unreachable.

**Test.** `BlockedRepairTest.followersThatCannotReachEachOtherAreNotCaughtUp`

**Cost.** A cut counts after three failed probes, which take about 5 s. While it lasts, the command also refuses the stop of either end.
