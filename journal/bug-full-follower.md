# T62: a full follower and a dead node blocked revokes

Found by an independent tester (a model). Pushes had filled one follower's disk to 256 MiB while it was not required.

**Cause.** A leader refused every entry without a majority above 256 MiB, so that space was never used.

**Fix.** That limit is now 32 MiB, and `ShortageGuard` refuses new data down to it. This is partial: a follower whose missed entries do not fit in between, or that needs a snapshot, still cannot join the majority.

**Rejected.** A limit of 128 MiB, which the missed entries of the case exceeded. Refusing pushes as soon as one follower lacks disk. Only that bounds the missed entries, but one fault would then stop all writes.

**Test.** `DiskFaultTest.followerThatIsLowOnSpaceUsesItsReserveOnlyForAMajority`. `cases/operations/full_follower_with_large_backlog` shows the open part, and is expected to fail.

**Cost.** One more flag in a heartbeat's response. A required node stops new data of other partitions down to 32 MiB.
