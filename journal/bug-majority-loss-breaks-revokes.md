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

## What remains

If the peer is unreachable for those 3 s, the leader serves until it answers. A further election in that time, after enough new messages for that peer, hides the reused numbers.

This is open. `LostHistoryTest.lossIsNotYetDetectedWhileThePeerIsUnreachable` expects the failure, with one replica for each partition. A directory loses a grant while the team's node is cut off,
and acknowledges the revoke as unchanged. The user still pulls from that node, and the cluster closes only when the link returns. Without the loss, that revoke gets 503.
The hidden numbers come from reading the code: one simulated attempt with three new grants and a second restart still closed the cluster.

Left to try:

- Acknowledge a revoke that changes nothing only after the comparison with the team's partition. Only calls on an unreachable team would wait.
- Log the sequences of each peer that has not been compared, so that a further election compares those and not its own.

## Tests

`LostHistoryTest.lossOfAMajorityClosesTheClusterOnlyIfPartitionsDisagree`, and `cases/recovery/majority_loss_breaks_revokes`, which now also requires the closure and the restore

## Cost

Each election makes one call to every other partition, and a term's first message to a partition waits for it. A restart while another partition is down takes up to 3 s longer.
The recovery from such a loss is a restore. Format: one record type of the controller. A full start makes a call for each pair of partitions: one node with 1,024 partitions used about 13 CPU-seconds in the 25 s after it was ready, in one run on a loaded machine.
