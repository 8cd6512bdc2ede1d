# T1: a release applied although its record had changed after the review

Found by an independent tester (a model). A reviewer saw digoxin 5 mg, a doctor changed the drug, and the release produced
morphine 5 mg. With an overwrite, an old dose merged into an order that had been created again.

- **Cause.** Only the browser compared records. The server ignored `version` without `onConflict`, and otherwise compared it
  only with the versions of conflicts.
- **Fix.** `ReviewDecider` refuses a release or copy with `version` if a record of a group was written after it. It also refuses
  if a purge has removed operations from a write and the version is not current. `history` is confirmed for every `version`.
  `held show` prints `--reviewed`.
- **Rejected.** A new command for the reviewed version, which every switch over commands would have had to unwrap.
- **Tests.** `ReleaseTest` (the four tests named `…AfterTheReview…`), `ReportsIT.printedReleaseCommandFailsAfterARecordHasChanged`,
  and the simulation's `ReleaseChecker`.
- **Cost.** Two constants of `Command.Review.Action`. A change of any field of a reviewed record needs a new review. After a declared
  restore, `version` needs `history`. Speed was not measured.
