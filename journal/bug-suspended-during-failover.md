# T28: a suspended administrator made cluster calls during an election

Found by an independent tester (a model). With one of three nodes paused, suspended users rotated the cursor key.

**Cause.** Cluster calls skipped the check after 1 s without an answer of the user's directory, so that an operator can repair that
partition. An election takes longer.

**Fix.** A longer timeout alone would still admit the user in a real outage. Every partition now stores the suspended users, in a paged map
that the suspension's message fills. If the directory is silent for 1 s, or 4 s for a change, `SuspensionPoll` asks every reachable replica,
with or without a leader, and any copy of the suspension refuses the call.

What remains: if no reachable replica has applied the suspension, the call runs, because such a node cannot tell itself from the survivor of
a real loss. Suspensions from 0.3.0 and from backups needed a [second fix](bug-restored-suspension-not-shared.md).

**Test.** `SuspensionIT`, and the case `suspended_administrator_during_failover`.

**Cost.** A new table. During an outage of the caller's directory, a cluster change waits up to 5 s instead of 1 s, and a read up to 2 s.
