# T87: the console offered what the server refuses

Found by an independent tester (a model). A token with `admin:read review:north` was offered Release for other teams, a purged patient was
offered a legal hold, and a reviewer's ID was called a typing error.

- **Cause.** The console checked only whether a token may decide for any team. The status of a legal hold did not say that the patient
  was purged. A user without a team counted as unknown.
- **Fix.** Such a token's review asks whether one of its teams lists the patient. The status has `isPurged`. The server does not know
  reviewers, so the lookup says that they need no team, and does not warn of a suspended user.
- **Tests.** `web/test/team-review.test.js`, "offers a reviewer who reads all teams…", and `web/test/access.test.js`, "offers no legal
  hold…" and "says that a reviewer needs no team…".
- **Cost.** One listing call for each team of such a token, with each read of a review.
