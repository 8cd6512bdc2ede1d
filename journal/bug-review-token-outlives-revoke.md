# J49: a reviewer's token reads a team's charts after the revoke of the membership

Open. The manual stated it as a limit, and an independent reviewer (a model) showed that it breaks B8. After the acknowledged revoke, the user's pull gets 403,
but their earlier token with `review:north` gets 200 for a held write, with chart text that was written after the revoke.

- **Cause.** A review is authorized by the token's scope and the user's suspension. A reviewer need not be a member, so no membership is read.
- **Attempts.** None.
- **Left to try.** Record the time of each revoke, and refuse `review:TEAM` in a token that was issued before it. That needs the claim `iat`, a margin for the identity provider's clock,
  and a fence that ends running reviews. A token that is issued later still reads, until the identity provider withdraws the role.
- **Test.** `cases/answers/review_token_outlives_revoke` is expected to fail. Its control suspends the user.
