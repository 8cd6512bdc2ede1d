# `patient unassign` with a mistyped ID reported plain success

An independent tester (a model) saw it. The call created that patient without a team, and the intended one kept its teams.

**Cause.** The command ignored `created` in the response.

**Fix.** It and `admin batch` warn that no access has ended, as for a device that has never pulled. The exit code stays 0, because a system of record may send a
patient's discharge before its admission, and the stored `sourceVersion` then makes the admission outdated.

**Test.** `AdminCommandIT.unassignmentOfAnUnknownPatientPrintsAWarning`

**Cost.** None.
