# T29: a review completed after its team had lost the patient

Found by an independent tester (a model). A slow reviewer received a whole review 3 s after the acknowledged reassignment.

- **Cause.** `MessageApplier.reassignPatient` aborted the reads at a home that stays only if the patient had held writes. A review
  outlasts the release of the last one.
- **Fix.** It aborts them whenever a team loses the patient. A home that moves is evicted, which already aborted them.
- **Test.** `ReviewFenceTest.reviewThatOutlastsTheLastHeldWriteEndsWhenATeamLosesThePatient`.
- **Cost.** When a shared patient loses a team, an unfinished response with that patient's state is also reset at the home team,
  and its reader asks again. It was not measured.
