# A reassignment that waits for disk space makes a backup fail (open)

An independent tester (a model) found it. With 440 MiB free, a patient of 6.3 MB was reassigned. An administrator's read of it got 503,
"patient large is moving between teams". `backup run --once` retried the patient's export for 65 s, and exited with 1. With a patient of 2.7 MB, both succeeded.

- **Cause.** The export reads a patient at its home. The new home has no copy while `CopyAdmission.reserveHandoffSpace`
  [refuses the handoff](bug-reassignments-use-disk-reserve.md).
- **Fix.** None was attempted: it was found too late to test one.
- **Left to try.** Serve the export and the administrator's read from the copy that the former home keeps for the handoff. Or reserve the space
  before the home changes, and refuse a reassignment that does not fit, while still removing the patient from the teams that lose it.
- **Test.** `WaitingHandoffTest.patientIsNotYetExportedWhileItsHandoffWaits` expects the refusal of the read that the backup retries, and its success once there is space.
