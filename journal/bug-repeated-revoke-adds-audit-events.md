# Revokes that changed nothing added audit events

An independent tester (a model) found it. Eight revokes with `sourceVersion` of a user who was never a member of two teams added eight `review_scope_revoked` events instead of two.

- **Cause.** `AccessRules.endsReviewScope` compared the revoked teams as lists, and each versioned call moves its team to the end.
- **Fix.** A revoke [ends a review scope](bug-review-scope-ends-without-audit.md) only if it adds a revoked team. No release has this rule.
- **Test.** The scenario "repeated revokes in two teams" of `cases/answers/review_scope_ends_without_audit`, which failed before the fix.
- **Cost.** None.
