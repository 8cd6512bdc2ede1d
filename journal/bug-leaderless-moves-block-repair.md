# Moves of partitions without a leader stop the repair of all others

**Found by** an independent tester (a model). Promise O7.

**How it showed.** A spare was replacing a lost node when a second node crashed, which had a voter in both running moves. Seven partitions that still had a majority got no third replica in 70 s.

**Cause.** The two moves kept the spare's `maxMovesPerNode` slots, although their groups could send nothing. Every other evacuation waited for the spare, which had the lowest cost.

**Fix.** A move counts against the limits only while its group has a leader. It is not cancelled, because a group without a leader could not confirm that either.

**Test.** `MembershipTest.movesOfPartitionsWithoutALeaderBlockNoOtherRepair`, which failed before the fix. The tester's script then passed on real processes.

**Cost.** When those groups have leaders again, a node can receive more than `maxMovesPerNode` replicas until their moves end.
