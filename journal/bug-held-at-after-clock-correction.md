# A held write inherited a future `heldAt`

An independent tester (a model) named it as a lead, and a developer (a model) reproduced it in a unit test. Release 0.3.0 has the same rule.

- **Cause.** `heldAt` was also the order of a patient's held and discarded writes, so `HomeWriter.createHold` made it later than the last one. After a write was held while the leader's clock
  was ahead, that patient's next writes got times from the future too. `oldestHeldAt` and `epochsync_held_write_age_seconds` use them, so the backlog alert was late.
- **Rejected.** The true time alone would sort a write before one that it depends on, and a group is released in that order. An empty key as the flag failed `JournalRowTest`, whose entries can have one.
- **Fix.** From feature level 4 on, a `HeldWrite` whose order is a minute or more after its arrival stores the difference, and reports show the arrival. The write from the wrong clock keeps that clock's time.
- **The same in a restore.** `PatientArchive` ordered the writes that it holds after a gap by their own times, so they preceded a write that was held while the clock was ahead. It now starts after the patient's last held write.
  `RestoreTest.writeAfterAMissingChangeFollowsAWriteThatWasHeldWhileTheClockWasAhead` failed before that.
- **Cost.** Up to 8 bytes for such a write. A flag in the stored reason announces them, so all other rows keep their encoding. `heldAt` can now decrease within a patient's listing.
- **Test.** `ReviewDecisionTest.arrivalTimeIsCorrectAfterAClockWasAhead`, which also moves the patient.
