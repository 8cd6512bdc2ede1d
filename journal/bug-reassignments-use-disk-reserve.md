# Concurrent reassignments used the disk's reserve

An independent tester (a model) found it. Eight patients of 7 MB were assigned to 64 teams at once, on disks of 1,200 MiB. The disks fell to
between 25 and 80 MiB. Pulls of another team went on.

- **Cause.** [`CopyAdmission`](bug-shared-imports-use-disk-reserve.md) compared each handoff alone with the announced free space, and reserved nothing.
- **Fix.** Each step of a handoff reserves its log and rows, and leaves 448 MiB. The lowest free space of the tester's case was then 590 MiB.
- **Failed attempt.** With a limit of 256 MiB, only 179 MiB remained. No measurement of the disk includes the store's memtables.
- **Tests.** `CopyAdmissionTest.handoffWaitsUntilItsNodesShareHasSpaceForTheLogAndTheRows`, `cases/memory/reassignments_use_disk_reserve`.
- **Cost.** A large handoff waits at more free space than it needs.
- **Follow-up.** The waiting handoff blocked [purges](bug-waiting-handoff-blocks-purge.md), [erasure](bug-waiting-handoff-blocks-erasure.md) and
  [backups](bug-waiting-handoff-blocks-backups.md).

## The margin of large handoffs

The case left only 254 MiB free once, on a loaded machine, while large handoffs had to leave 448 MiB. They now leave 544 MiB, so a large patient's move waits for space sooner.
In three runs each, the least free space rose from 483 to 529 MiB to 682 to 719 MiB. The failure itself did not recur, so its cause is unknown, and the margin is no proof of the bound.
