# J46: the repeat of a call took effect again after its unexpired key was dropped

The manual stated the limits, and an independent reviewer (a model) pointed out that they break B8: the repeat of a grant could undo a later revoke.

- **Cause.** `CallLedger` dropped the entry whose retention ended first above 50,000 keys in a partition or 5,000 results of a target. `RecentCalls` kept the last 256 cluster calls, whatever their age.
- **Fix.** Nothing is dropped early from feature level 4 on, and a leader refuses what does not fit before it logs it.
  - A partition's keys are limited only by [the heap](bug-idempotency-keys-fill-heap.md), of which a quarter is now left for revokes, suspensions and purges.
  - A target takes 6,000 calls, and 1,000 more that only remove access or data. The leader logs empty entries until they expire, because only entries advance the ledger's clock.
  - The controller takes 1,024 calls, and 256 more declarations. `CallRetention` expires them on its leader's monotonic clock, and a new leader starts each retention again.
- **Regression.** An independent tester (a model) filled a user's reserve with the revokes of 2,000 teams, after which the remaining ones, the suspension and a device's revoke got 503.
  A revoke, suspension or purge of a patient that ends present access now fits beyond the limits of its target: `CallKeyLimitTest.callsThatEndAccessFitAfterOtherRevokesHaveFilledTheReserve`.
- **Further gaps,** from the same tester. On an idle partition, the empty entries began only with the first refusal, so results from hours ago still counted. They now begin at a quarter of the limit
  (`resultsOfAFullTargetExpireOnAnIdlePartitionWithoutARefusal`). At the controller's limit, a restore could be declared but not opened; the opening of a closed cluster now has the reserve too (`ControllerTest`).
- **After a leader change,** as an independent reviewer (a model) showed, the new leader did not know which targets were nearly full, and logged empty entries only from its first refusal. The ledger's head row now stores
  when such targets expire (`resultsOnAnIdlePartitionExpireAfterALeaderChange`). Empty entries on every partition with unexpired results were rejected: they would follow each call for 15 minutes.
- **Side effect.** An import stored a result for each line, so one with over 6,000 lines for one patient would have got 503 at every repeat. The result of the patient's last line now stands for its skipped ones.
- **Cost.** 503 at these limits, for 15 minutes with the CLI's expiry and for a day at most. The smallest heap takes 402,654 keys of other calls than removals. `RecentCalls` has a new encoding. Speed was not measured.
- **Check.** One node with one partition and 384 MiB refused none of five keyed imports of 20,000 patients, 60,000 keyed reassignments in 45 s, and a batch of 2,000 purges, and still knew its first key.
  When it was then filled until grants got 503, single and batched revokes, suspensions and purges succeeded.
- **Tests.** `ledgerDropsNoUnexpiredKey` and `repeatIsRecognizedAfterAnyNumberOfCallsOnItsTarget` in the `AdminCallTest` of `core`, `importHasMoreLinesForOnePatientThanItStoresResults` in that of `server`,
  `CallKeyLimitTest`, and `ControllerTest.callsAboveTheLimitAreRefusedUntilKeysExpireAndDropNoKey`.
