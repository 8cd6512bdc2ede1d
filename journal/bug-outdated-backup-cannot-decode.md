# Two fixes stopped the `backup run` of 0.3.0

Found by an independent tester (a model). The manual lets 0.3.0's `backup run` continue after the upgrade. It exited with a `MalformedDataException`, and after a versioned revoke of a non-member it did so at every start.

- **Cause.** The pages for that release used the current codec, and so got [the new audit action](bug-review-scope-ends-without-audit.md) and [the offset of a held write](bug-held-at-after-clock-correction.md).
- **Fix.** `OutdatedRecords` removes both from those pages.
- **Cost.** A backup that 0.3.0 writes lacks these audit events, and can have a future `heldAt`. It has the revoke itself. With the real 0.3.0, `backup audit` listed the other nine events of ten. Writing `membership_revoked` instead
  was rejected: the event has no `sourceVersion`, without which its repeat ends no scope.
- **Tests.** `OutdatedRecordsTest`, whose two tests fail without the fix. The tester's script, which runs the real 0.3.0, passes in all four scenarios.
