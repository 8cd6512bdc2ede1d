# T116: of two teams' late notes in one push, the second was held

Found by an independent tester (a model).

- **Cause.** `LateNoteCheck.checkRoute` asked only the first of the user's teams that had a candidate, because a command's authority
  names one team, for the audit trail.
- **Fix.** It asks each such team. `PatientQueue` ends a command before a note of another team, and continues with that team's authority.
- **Test.** `LateNoteTest.notesOfTwoTeamsInOnePushAreAppliedAndAuditedForTheirTeams`.
- **Cost.** One log entry for each change of team within a patient's notes. It was not measured.
