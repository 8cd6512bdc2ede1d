# T85: the console called a held write released after its patient had moved

Found by an independent tester (a model), with a token for one team.

- **Cause.** The console read every 404 as a release or a purge. A team's reviewer also gets it for another team's write, and the
  server deliberately does not say which.
- **Fix.** Such a reviewer is told that the write has left the own queues, and may still be held elsewhere.
- **Test.** `web/test/team-review.test.js`, "does not call a write released…".
- **Cost.** None.
