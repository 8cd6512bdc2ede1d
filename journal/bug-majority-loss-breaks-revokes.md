# New revokes have no effect after a partition has lost a majority of its disks (open)

An independent tester (a model) found it. Two of a partition's three disks were wiped while the third replica was behind. After the manual's recovery, the cluster was settled,
but 4 to 8 of 24 revoked users still pulled their team, and an applied write did not reach its patient's second team.

## Cause

Partitions exchange messages by dense sequence numbers, and nothing notices that one has gone back. The receiver drops the reused numbers as duplicates, and
`OutboxShipper.finishBatch` accepts an acknowledgement above its last message. A directory that has lost a grant also sends no revoke.

## Not fixed

No fix was built yet. Comparing only the acknowledgement with the outbox is not enough: a revoke of a lost grant sends no message, and a burst of new messages hides the gap. A new leader
could compare its sequences with every other partition before it serves, and close the cluster on a mismatch. Only a restore from a backup rebuilds partitions that agree.

## Test

`cases/recovery/majority_loss_breaks_revokes`, which is expected to fail
