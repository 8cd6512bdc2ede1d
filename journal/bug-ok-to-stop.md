# T107: `ok-to-stop` approved an outage

Found by an independent tester (a model). The remaining majority included a node with a full disk, or one that was receiving a snapshot.

**Cause.** `waitingFor` describes only a replica's recovery after its start.

**Fix.** The status has `isCaughtUp` from the leader's report, and `StopCheck` requires it.

**Rejected.** Setting `waitingFor`, which would unsettle the cluster at every short lag.

**Test.** `StopCheckTest`, `RecoveryTest.statusShowsFollowerWithFullDiskAsNotCaughtUp`.

**Cost.** A new member of the status. The command also refuses while a follower lags under load.
