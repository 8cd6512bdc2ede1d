# A reassignment that waits for disk space blocks reviews and some status calls

A developer (a model) noted it in the [fix for backups](bug-waiting-handoff-blocks-backups.md). It breaks L11: "In a disk or memory shortage, pushes get 503; reads, revokes and purges continue".

- **How it showed.** `writes/status` answered `retry` for the patient after its timeout, and for the following patients of that partition in the same call.
- **Cause.** `StatusJob` read only a home that was not pending. The new home has no copy, and a home that owes copies to further teams is pending.
- **Fix.** It reads the evicted copy, which cannot change while its handoff is pending, or the pending home that is the source of the handoff. A status has no values, so it needs no fence.
  `applied` still waits for the mirrors' feeds. A home that has just lost a mirror answers only while all its outboxes are delivered.
- **Test.** `WaitingHandoffTest.statusCallIsAnswered`, whose four inputs failed before the fix.
- **Cost.** Two more calls between nodes for a moving patient.

## A new home that has its copy while its mirrors wait

An independent tester (a model) found this gap in the fix. That patient's statuses were `retry` after 8 s, until the mirrors' copies fit.

- **Cause.** The new home is pending and has no handoff, so it cannot tell whether the former home's last writes have reached the mirrors. `applied` would break D3 if they have not.
- **Fix.** After 1 s, the call accepts the answer of a pending home, unless a current or former team has a copy with a lower version.
- **Tests.** `WaitingHandoffTest.statusCallIsAnsweredByANewHomeWhoseMirrorsWait` failed before the fix, and `PendingHomeStatusTest` fails without the comparison of versions. The tester's script then got `applied` after 1.0 to 1.1 s.
- **Cost.** Such a call takes 1 s, and needs the partitions of the patient's former teams.

## Open: reviewers' reads, decisions and dry runs

They get 503 until the new home has its copy. An administrator's token can read the held write meanwhile. Nothing is lost or leaked.
`WaitingHandoffTest.reviewersReadIsNotYetServedByTheFormerHome` expects the failure.

- **Failed attempt.** `PatientRead` served the evicted copy, and registered the former home's partition for the reviewer's revokes. The review then entered the gate in the simulation. It was undone, because
  the patient's next move does not fence that partition, and can be acknowledged before the source learns of the handoff's end (`HeldListingTest.sourceThatMissesTheEndOfItsHandoffDoesNotReportOutdatedTeams` forces that order).
  A stalled review could then reach a team that has lost the patient. Three simulated runs that isolated the reviewer's node showed no such leak, but no rule excludes it.
- **Rejected.** `AwaitHome`, which lets the handoff use the reserve. Each repeated read would queue an operation in the patient's directory, and [use the space](bug-waiting-handoff-blocks-purge.md) that purges need.
- **Left to try.** A log entry at the source that ends the reviews of the evicted copy, and its fence, before the last chunk. Decisions change the copy, so they would still wait. No fix was tried for dry runs.
