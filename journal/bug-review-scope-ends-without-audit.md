# A revoke ended a review scope without an audit event

An independent tester (a model) found it. A reviewer who was never a member lost `review:north` through a revoke with `sourceVersion`. The call answered `not_a_member`, and the audit trail had no event.

- **Cause.** Such a revoke can overtake its grant, so [it ends the scope](bug-review-token-outlives-revoke.md). The directory audited only a change of the membership.
- **Fix.** The entry that ends the scope also commits the event `review_scope_revoked`. Later revokes of the same team add none. The call still answers `not_a_member`.
- **Rejected.** `changed: true` would break the API of 0.3.0 for every versioned revoke of a non-member, because the server cannot tell who has a token with that scope.
  The event `membership_revoked`, which the case first expected, would record a membership that never existed.
- **Cost.** One event for each such user and team, and a new value of `action`.
- **Test.** `cases/answers/review_scope_ends_without_audit`
