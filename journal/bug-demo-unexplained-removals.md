# T90: the demo removed drafts and held notes without a log entry

Found by an independent tester (a model). A draft vanished after a reassignment and a purge, and a withdrawal was not logged.

- **Cause.** The sync log had only the client's events, and the page does both by itself.
- **Fix.** The page adds an entry for each erased draft and each withdrawal, also that of a replacement.
- **Tests.** `web/test/demo.test.js`, "withdraws a held write…" and "erases the draft for a patient that is purged…".
- **Cost.** None.
