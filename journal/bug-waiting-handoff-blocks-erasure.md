# A reassignment that waits for disk space stopped the erasure of every purge

An independent tester (a model) found it. With 440 MiB free, a patient of 6.3 MB was reassigned, and a patient of another team was purged.
After 75 s that purge was still `fenced`, and three files had its text. It was erased once the disks had grown. `pendingReplicas` listed all three
healthy nodes, and the sweep logged nothing.

- **Cause.** `SweepPreparation.drainOutboxes` awaits every handoff of every partition, because a handoff can hold an evicted copy of a purged patient.
  `HandoffSender.sendExport` retries a [refused reservation](bug-reassignments-use-disk-reserve.md) without end.
- **Fix.** A sweep does not await a handoff that lacks space, once a recipient has confirmed that it still lacks its copy. The patient's directory then runs no other
  operation, so every purge of the sweep preceded the handoff, and the sweep's checkpoint erases it from the evicted copy.
- **Same mistake.** A new leader reserved space for recipients that had their copy. It now asks them after a refusal.
- **Rejected.** Awaiting the handoffs of the purged patients. A purged record followed by a waiting handoff would still stop every erasure.
- **Tests.** `WaitingHandoffTest.purgeOfAnotherPatientIsErased` and `earlierPurgeIsErasedFromTheEvictedCopy`, `cases/memory/purge_behind_waiting_handoff`.
- **Cost.** One log entry for each waiting handoff and sweep.
