# New revokes have no effect after a partition has lost a majority of its disks

An independent tester (a model) found it. Two of a partition's three disks were wiped while the third replica was behind. After the manual's recovery, the cluster was settled,
but 4 to 8 of 24 revoked users still pulled their team, and an applied write did not reach its patient's second team.

## Cause

Partitions exchange messages by dense sequence numbers, and nothing noticed that one had gone back. The receiver dropped the reused numbers as duplicates. A directory
that had lost a grant also sent no revoke.

## Fix

Each new leader exchanges its sequences with every other partition, and sends a partition nothing before that. A peer that has applied more than the leader had sent, or has
delivered more than it has applied, proves a loss. The cluster then closes permanently, and its export can be restored into a new one. After a restart of its
replicas, a leader also serves nothing until the exchange is complete, for at most 3 s.

## Rejected

- Checking only acknowledgements: the revoke of a lost grant sends no message.
- Letting the operator open the cluster: the partitions would still disagree. Only a restore rebuilds mirrors and teams from homes and directories.
- Waiting without a limit, or at every election: one unavailable partition would stop the others.

## While the peer is unreachable

After those 3 s the leader served, and acknowledged the revoke of a lost grant as unchanged. A further election could also hide the reused numbers.

- The first entry of a leader after a restart records the end of each outbox. A peer stays in that record, and gets no message, until a leader has compared it. Later leaders compare the recorded sequence.
- A revoke or assignment is acknowledged only after the comparison with its team's partition, and the revoke of a device after all. Any lost assignment has passed the home that the directory knows.
- The restart guard reports a majority of empty logs, and the record keeps that across elections and restarts. Such a partition serves nothing until every peer is compared.

The first record had a map entry for each pair of partitions. An independent tester (a model) exhausted a heap of 700 MiB with 4,096 partitions on one node. It is now a bit set, with
only the sequences above 0 (`UncheckedPeersTest`). A start still logs each compared pair, which was 58 MB for 2,048 partitions on one node.

## Old copies

A partition with old copies on a majority of its disks still served after 3 s, unless half of all nodes were copies. A team that had lost a revoke then served that user.
A replica on a node that has started on copied files now says so in its answers to the restart guard until it has caught up, and counts like an empty one.
One run on five real processes served the revoked user before that change, and answered 503 after it.

A developer (a model) then ran 300 random partial restores in the simulation, and one still served the user. A copy that opened last found the other copy caught up, and won the election.
A copy in such a group now stays a copy in its answers until the group has a leader (`RestartGuardTest.replicaThatOpensLastLearnsOfAMajorityOfCopies`).

Closing the cluster for such a partition was rejected: with one replica, every move of a node would close it. So was counting in `CopyCheck`, which runs only on the copies,
while the remaining replica can become the leader.

## What remains

With snapshots of block devices on a majority of its disks, a partition still serves what it has. A team that has lost a revoke then serves that user, and a directory that has lost a patient creates it again.
Its disks and its messages equal those after an ordinary restart during which one other partition is down. That restart must serve, or one unavailable partition would stop all
others after each power loss. So the rollback is served too, until the peer answers. Recording each revoke on further nodes would only add to the nodes that must be unreachable, and was not built.
No test shows the hidden numbers: a simulated attempt closed the cluster without the record too.
`LostHistoryTest.blockSnapshotIsNotYetDetectedWhileThePeerIsUnreachable` expects the failure.

## Tests

`LostHistoryTest.lossOfAMajorityClosesTheClusterOnlyIfPartitionsDisagree`, five tests there with an unreachable peer (for copies, `teamOnCopiedFilesServesNoRevokedUserWhileThePeerIsUnreachable` and `partitionWaitsForUnreachablePeersOnlyIfMostOfItsDisksAreCopiedOrEmpty`), and `cases/recovery/majority_loss_breaks_revokes`, which now also requires the closure and the restore

## Cost

Each election makes one call to every other partition, and a term's first message to a partition waits for it. A restart while another partition is down takes up to 3 s longer.
A partition with a majority on copied files waits for every other one, also after a harmless move and after a declared restore.
The recovery from such a loss is a restore. While a partition has been down since their directory's restart, revokes of devices take effect but get 503.
Format: one record type of the controller, two commands and a table. A full start makes a call for each pair of partitions: one node with 1,024 partitions used about 13 CPU-seconds in the 25 s after it was ready, in one run on a loaded machine.
