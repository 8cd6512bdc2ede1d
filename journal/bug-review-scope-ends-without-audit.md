# Open: a revoke ends a review scope without an audit event

An independent tester (a model) found it. A reviewer who was never a member lost `review:north` through a revoke with `sourceVersion`. The call answered `not_a_member`, and the audit trail had no event.

**Cause.** Such a revoke can overtake its grant, so [it ends the scope](bug-review-token-outlives-revoke.md). The directory reports and audits only a change of the membership.

**Why it is open.** No fix was built. The server cannot tell whether the user has a token with that scope, so every versioned revoke of a non-member would have to answer `changed: true`, against the API of 0.3.0.
Undoing the rule would let a reviewer read after a revoke, which is worse.

**Left to try.** An audit event of its own for the first such revoke, with the result unchanged.

**Test.** `cases/answers/review_scope_ends_without_audit`, which is expected to fail.
