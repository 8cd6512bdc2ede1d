# J49: a reviewer's token read a team's charts after the revoke of the membership

The manual stated it as a limit, and an independent reviewer (a model) showed that it breaks B8. After the acknowledged revoke, the user's pull got 403,
but their earlier token with `review:north` got 200 for a held write, with chart text that was written after the revoke.

- **Cause.** A review was authorized by the token's scope and the user's suspension. A reviewer need not be a member, so no membership was read.
- **Fix.** Each listing, count, review and decision removes the user's `formerTeams` from the token's teams, and so does `GET session`. Backups have that list already.
  A review leaves through the patient's home, in any partition. Unless that is one of the reviewer's teams, `ReviewerFence` adds its partition to the user's entry before the first review, and a revoke fences the listed ones.
  A restore ends all transmissions, so a backup omits those.
- **Rejected.** Comparing `iat` with the time of the revoke. It trusts two clocks, needs a rule for tokens without `iat`, and a renewed token would read again until the identity provider
  withdraws the role. Fencing every partition on each revoke, because any outage would then block all revokes.
- **Cost.** A former member cannot review that team without a new grant or an `admin` scope. A reviewer's call makes one more directory read, and a review two; none is cached.
  The first review from such a partition commits an entry. A reviewer's revoke takes effect at once, but its acknowledgement and the later calls on that user wait while a listed partition is down. Speed was not measured.
- **Limit.** A revoke without `sourceVersion` of a user who was never a member returns `not_a_member`, and leaves the scope. As with a suspension, a listing or decision that has passed its check finishes; neither has field values.
- **Tests.** `cases/answers/review_token_outlives_revoke`, three tests in `TeamReviewTest`, and `ReviewerFenceTest`, of which 10 cases fail without the fence.
