# T62: a full follower and a dead node blocked revokes

Found by an independent tester (a model). Pushes had filled one follower's disk to 256 MiB while it was not required.

**Cause.** A leader refused every entry without a majority above 256 MiB, so that space was never used. And nothing limited the entries that such a follower missed,
although it must store them all before it acknowledges a revoke.

**Fix.**

- The limit is 32 MiB, and `ShortageGuard` refuses new data down to it.
- Leaders tell a full node how many bytes they withhold. At a sixteenth of its free space above 64 MiB, its partitions refuse new data, mirrored writes and large handoffs to several teams.
- A leader sends the withheld entries before a sweep erases them from its log, because the follower has no space for a snapshot.
- A full node that is not required postpones its own sweep.

**Failed attempts.** A limit of 128 MiB, which the missed entries of the case exceeded. A backlog of a quarter of the free space: after a sweep, 80 MB of entries left 22 MiB.
With a sixteenth, the follower's own sweep still filled its disk for two seconds.

**Two regressions,** which an independent tester (a model) found. The full backlog also refused moves and discharges, which now continue and can exceed it. And a sweep sent a backlog
that did not fit, which filled the disk; the follower now announces whether it fits twice.

**Rejected.** Refusing pushes as soon as one follower lacks disk, which also stops a small load that it can catch up on. A follower that votes with only the end of the log: the loss
of the leader would then need a new kind of recovery.

**What no fix can do.** A follower can miss entries while it is down, or lose its space to another program. A revoke needs the log on a majority of disks, so with a second failure it must be refused.
That breaks no promise. The text behind L11, in docs/internals/resources.md of 0.3.0, is: "Below 256 MiB of free disk, a node accepts no log entry at all. A node that is not required can reach that level,
and then counts as down: if a second replica fails, their partition also stops revokes." D5 says that "a replica without a majority refuses writes and pulls".

**Tests.** `DiskFaultTest.followerThatIsLowOnSpaceUsesItsReserveOnlyForAMajority` and `followerThatIsLowOnSpaceGetsItsMissedEntriesBeforeTheirErasure`,
`RefusalTest.backlogOfAFullFollowerLimitsNewDataUntilItHasSpace`, `cases/operations/full_follower_with_large_backlog`.

**Cost.** One node with 32 to 256 MiB free stops the writes of its partitions after at most 12 MiB of log, until it gets space or is stopped. With three nodes, those are all partitions.
A required node stops new data of other partitions down to 32 MiB.

**A third regression,** from the fix of those two: a second tester (a model) showed that assignments which add a team passed the full backlog, after which a second failure stopped revokes. Copies for mirrors now wait, and only a new home's is exempt.
The first attempt kept the exemption of small handoffs, and failed, because the tester's patients compress to under 4 MiB. The case is `added_teams_with_full_follower`.

**The refusal came late under fast writes.** `full_follower_with_large_backlog` failed in one of three concurrent runs of `d4483e64`, and two of five of `2ed416e5`. One announcement polled the backlog and the next refused it,
so it grew for up to a second: 139 to 266 pushes passed, and the failures had 240 or more. A node that saved space then announced every 50 ms until its backlog is full. Six of six runs then passed, with 110 to 140 pushes in ten of
their twelve scenarios. The other two had 182 and 203, which was unexplained.

**The full node was the leader in those.** It stores every entry until it hands over, two election timeouts after its disk is full. With the case's log of the leader, 198 pushes passed when the full node led, and 118 to 123 otherwise. The wrong guess
had been a lagging follower. These rules replace the polls, and none depends on the rate of writes:

- A leader whose disk is full refuses new data.
- Until the next announcement, all shards together let a backlog grow by 8 MiB beyond the size that its node knows. A follower with a shortage has a backlog also when it lags.
- The log measures its free space after every 4 MiB, and a full follower reports that in response to an append.

Six scenarios then had 114 to 123 pushes, and 120 in the one that the full node led. `RefusalTest` has a test for each of the first two rules.

**A fixed growth of 8 MiB was too much for an almost full disk.** An independent tester (a model) left one node 80 MiB, which permits a backlog of 1 MiB. In four of four runs 5 to 7 MB passed, and after a second failure
purges or revokes got 503. The growth is now also at most the backlog's own limit, computed from the free space that heartbeats already report. In three runs, 4 or 5 pushes of 400 kB then passed, and the removals took 1 to 2 s.
A smaller constant was rejected, because it would also refuse pushes for a lagging follower with much more space.
