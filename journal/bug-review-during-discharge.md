# A team's review got 404 during the patient's discharge

Found by an independent tester (a model), without a fault.

- **Cause.** If the assignment changed during the read, `HeldWrites.readHeldWrite` compared the reviewer's teams with the new teams. A
  discharged patient has none, although its last teams review it.
- **Fix.** A discharge that directly follows the checked assignment keeps the access. After further changes the read gets 503,
  because only the directory knows the last teams.
- **Test.** `ReviewFenceTest.teamsReviewThatRacesAnAssignmentArrivesOnlyAfterADischarge`.
- **Cost.** None.
