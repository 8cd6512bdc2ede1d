# Imports into shared patients used up the disk reserve

Found by an independent tester (a model). Eight concurrent imports of 7.2 MB, each into a patient of 64 teams, filled disks of
1,200 MiB to below 256 MiB. Revokes then got 503.

- **Cause.** Admission counted a write once, but each team stores it in a log and in its own rows, and committed messages are
  delivered during a shortage.
- **Fix.** Nodes announce their free space. `CopyAdmission` reserves the copies of a push, import or release before it is logged, until
  they are delivered, and otherwise refuses it.
- **Same mistake.** A release ignored the shortage, and now gets 503. A reassignment copies a patient whose size the directory does not
  know, so a handoff above 4 MiB in total waits at its source while it does not fit.
- **Follow-up.** [Concurrent handoffs](bug-reassignments-use-disk-reserve.md) passed that check together.
- **Rejected.** Refusing deliveries during a shortage, because revokes follow the mirrored writes in the same outboxes. A reservation
  by RPC, which would add a round trip to each write to a shared patient.
- **Failed attempt.** An independent tester (a model) showed that a step of four copies waits with 930 MiB free. Sending one copy at a time after a refusal
  ended that, but `reassignments_use_disk_reserve` then left only 254 MiB free in one of two runs, so it was undone. Single copies need a larger reserve.
- **Tests.** `CopyAdmissionTest`, `cases/memory/shared_imports_use_revoke_reserve`.
- **Cost.** Two small messages a second between any two nodes. A node may use only its share of a disk's space, so a write is refused
  earlier than necessary. The patient of a waiting handoff takes no writes or purges. Speed was not measured.
- **Later fixes.** [Small handoffs, single copies and large clusters](bug-handoff-floors.md), and [the purge behind a handoff](bug-waiting-handoff-blocks-purge.md).
