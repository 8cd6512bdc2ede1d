# A reassignment that waits for disk space blocks reviews and some status calls

A developer (a model) noted it in the [fix for backups](bug-waiting-handoff-blocks-backups.md). It breaks L11: "In a disk or memory shortage, pushes get 503; reads, revokes and purges continue".

- **How it showed.** `writes/status` answered `retry` for the patient after its timeout, and for the following patients of that partition in the same call.
- **Cause.** `StatusJob` read only a home that was not pending. The new home has no copy, and a home that owes copies to further teams is pending.
- **Fix.** It reads the evicted copy, which cannot change while its handoff is pending, or the pending home that is the source of the handoff. A status has no values, so it needs no fence.
  `applied` still waits for the mirrors' feeds. A home that has just lost a mirror answers only while all its outboxes are delivered.
- **Test.** `WaitingHandoffTest.statusCallIsAnswered`, whose four inputs failed before the fix.
- **Cost.** Two more calls between nodes for a moving patient.

## Open: a new home that has its copy while its mirrors wait

An independent tester (a model) found this gap in the fix. That patient's statuses are `retry` after 8 s, until the mirrors' copies fit. The new home is pending and has no handoff,
so it cannot tell whether the former home's last writes have reached the retained mirrors, and `applied` would break D3 if they have not.
`WaitingHandoffTest.statusCallIsNotYetAnsweredByANewHomeWhoseMirrorsWait` expects the failure. No fix was tried, for lack of time to test one. Left to try: ask the partition of each
current and former team for the version of its copy, and answer if none is behind.

## Open: reviewers' reads, decisions and dry runs

They get 503 until the new home has its copy. An administrator's token can read the held write meanwhile. Nothing is lost or leaked.
`WaitingHandoffTest.reviewersReadIsNotYetServedByTheFormerHome` expects the failure. Two fixes were assessed by reading, and not made:

- Serving the evicted copy. A reviewer's loss of access does not fence the former home, so that would trade an outage for a leak.
- `AwaitHome`, which lets the handoff use the reserve. Each repeated read would queue an operation in the patient's directory, and use the space that purges need.
