# A reassignment that waits for disk space blocked its patient's purges and reassignments

An independent tester (a model) found it. With 300 MiB free, a patient of 900 kB was assigned to 16 teams. Its purge then got 503, and so did its removal from a team, which kept the patient.

- **Cause.** A directory runs one operation at a time, and the [handoff waited](bug-reassignments-use-disk-reserve.md) without end.
- **Fix.** A waiting handoff asks the directory each second whether a purge, a legal hold or the removal of a team is queued. If so, it sends only the new home's copy,
  down to 112 MiB of free space, and commits `CancelHandoff`. Each mirror decides whether it has all chunks, and otherwise reports its absence. The home stays pending, so
  it takes no write. The directory runs the queue, and `AwaitCopies` then resumes the handoff and answers the original call.
- **Two gaps.** An independent tester (a model) found both. The removal of a patient's only team was not urgent, although a former mirror serves its copy
  while it awaits the home's; now only a move is exempt. And each repeat of the call resumed the handoff in turn, so 60 repeats delayed a purge by over 200 s; `AwaitCopies` now
  lets an urgent request pass without a handoff.
- **Rejected.** Refusing the reassignment before it starts: its removals must take effect, and its repeat would have a used key and source version. Cancelling the new home's copy for
  the purge of a whole patient: that deletes the only copy before the purge has passed the legal hold.
- **Tests.** `WaitingHandoffTest`, `CanceledHandoffTest` with random orders of operations, cancellations and restarts, the simulation's seeds from 1000000000 on, and
  `cases/memory/purge_behind_waiting_handoff`.
- **Cost.** A command, three messages, two operations and a field of a directory entry in the stored format. Two calls of one patient that overlap can be answered out of their order.
- **Open.** A purge of a patient whose home moves needs the space for that one copy: with three nodes, 112 MiB and six times its size. L11 promises that "purges continue" in a shortage,
  down to the 256 MiB below which release 0.3.0 accepted no log entry. So it is broken for a patient above 24 MiB. The purge gets 503, and finishes when the copy fits.
  `WaitingHandoffTest.purgeOfAMovingPatientDoesNotYetContinueWithoutSpaceForItsCopy` expects that.
- **Failed attempt.** An urgent handoff borrowed the unused shares of all nodes, which needs only twice the patient's size. Each node announced its reservations, and a borrower started after 2 to 4 s without a conflict.
  With three nodes and 256 MiB free on each, the purge of a moving patient of 63 MB then got 200 after 6.5 s. But the copies took nodes below 256 MiB, where they miss log entries, and their disks then went on filling, probably with snapshots.
  With three such patients, two of the three disks reached 0 bytes in one run, and the purges were not erased 60 s later. In a second run they reached 40 and 63 MiB. The same purges without moves never left less than 254 MiB.
  A full majority stops the revokes of all patients, which is worse than one waiting purge, so it was undone.
- **Left to try.** Withdrawing the new home's copy if the directory's next change is a purge of the whole patient without a legal hold. It needs no space, but a wrong prediction loses the only copy, and purges of records would still wait.
