# A reassignment that waits for disk space made a backup fail

An independent tester (a model) found it. With 440 MiB free, a patient of 6.3 MB was reassigned. An administrator's read of it got 503,
"patient large is moving between teams". `backup run --once` retried the patient's export for 65 s, and exited with 1. With a patient of 2.7 MB, both succeeded.

- **Cause.** The export reads a patient at its home. The new home has no copy while `CopyAdmission.reserveHandoffSpace`
  [refuses the handoff](bug-reassignments-use-disk-reserve.md).
- **Fix.** Both reads ask the new home's leader for a pending announcement, and then read the evicted copy at its source. They ask again after
  the read: a handoff that is still pending proves that the copy is current, and that each later purge will reach the source's gate. The end of the handoff stops such a read too.
- **Gap.** An independent tester (a model) found that the status of a discarded write's purge still waited. Like that purge, it now makes the handoff serve the home.
- **Rejected.** Letting a read use the disk's reserve, because a backup reads every patient. Serving reviewers, whose loss of access does not fence the former home.
- **Tests.** `WaitingHandoffTest.formerHomeServesTheExportAndTheAdministrator` and `purgeStopsAReadOfTheEvictedCopy`, `cases/memory/purge_behind_waiting_handoff`.
- **Cost.** One more call between nodes for each such read. [Reviewers' reads](bug-waiting-handoff-blocks-reads.md) still wait for the new home.
