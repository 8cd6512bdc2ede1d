# A reassignment that waits for disk space stops the erasure of every purge (open)

An independent tester (a model) found it. With 440 MiB free, a patient of 6.3 MB was reassigned, and a patient of another team was purged.
After 75 s that purge was still `fenced`, and three files had its text. It was erased once the disks had grown. `pendingReplicas` listed all three
healthy nodes, and the sweep logged nothing.

- **Cause.** `SweepPreparation.drainOutboxes` awaits every handoff of every partition, because a handoff can hold an evicted copy of a purged patient.
  `HandoffSender.sendExport` retries a [refused reservation](bug-reassignments-use-disk-reserve.md) without end.
- **Fix.** None was attempted: it was found too late to test one.
- **Left to try.** Await only the handoffs of the patients whose purges the sweep covers.
  Log the handoff that a sweep waits for.
- **Test.** `WaitingHandoffTest.purgeOfAnotherPatientIsNotYetErasedWhileAHandoffWaits` expects the failure, and the erasure once there is space.
