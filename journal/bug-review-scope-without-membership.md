# `review:TEAM` outlived a revoke during a suspension, or one that overtook its grant

Found by an independent tester (a model), in [the fix of J49](bug-review-token-outlives-revoke.md). After a grant and a revoke during a suspension, or after a revoke with
`sourceVersion` 2 and the outdated grant with 1, the user's token read the team's charts.

- **Cause.** Only the end of an effective membership added a team to `formerTeams`.
- **Fix.** A revoke during a suspension adds it too, from feature level 4 on. A team that has a stored `sourceVersion` and no membership counts as revoked, and its first such revoke is fenced. Backups have both lists.
- **Cost.** A versioned revoke also ends the scope of a reviewer who was never a member, although it returns `not_a_member`, and needs the team's partition. The tablet writes of a user who was
  granted and revoked during a suspension are held instead of rejected, as without the suspension.
- **Tests.** `TeamReviewTest.revokeEndsTheScopeDuringASuspensionAndBeforeItsGrant` and `ReviewerFenceTest.reviewOfANonMemberEndsAfterAVersionedRevoke`.
