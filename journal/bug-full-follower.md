# T62: a full follower and a dead node blocked revokes

Found by an independent tester (a model). Pushes had filled one follower's disk to 256 MiB while it was not required.

**Cause.** A leader refused every entry without a majority above 256 MiB, so that space was never used.

**Fix.** That limit is now 32 MiB, and `ShortageGuard` refuses new data down to it. This is partial: a follower whose missed entries do not fit in between, or that needs a snapshot, still cannot join the majority.

**Rejected.** A limit of 128 MiB, which the missed entries of the case exceeded. Refusing pushes as soon as one follower lacks disk. Only that bounds the missed entries, but one fault would then stop all writes.

**Why the rest stays open.** Raft needs the follower to store every missed entry before it acknowledges a revoke, and 400 MB do not fit into 300 MiB. So
the missed entries must be bounded, which is the rejected refusal, or the follower must vote with only the end of the log. Then no replica but the leader has the whole
log, and its loss needs a new kind of recovery. That was not built.

**Test.** `DiskFaultTest.followerThatIsLowOnSpaceUsesItsReserveOnlyForAMajority`. `cases/operations/full_follower_with_large_backlog` shows the open part, and is expected to fail.

**Cost.** One more flag in a heartbeat's response. A required node stops new data of other partitions down to 32 MiB.
