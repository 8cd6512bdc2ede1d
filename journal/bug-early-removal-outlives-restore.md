# A removal without its cursor outlived a restore

Found by an independent tester (a model), in both clients. No release had it.

- **How it showed.** The confirmation of a [late page](../docs/api.md#late-pages) removed a patient. A restore lost that reassignment, and nobody repeated it. The patient stayed missing, and its next change showed a partial chart.
- **Cause.** Such a removal is stored with the older cursor, which is still valid in the restored history.
- **Fix.** The store records each such patient until a page repeats its removal. If a later pull completes the removals without it, the client resyncs the team, as after a gap. That needs no declaration of the restore. TypeScript keeps the IDs in the team's row. Java keeps an empty partial state, so its `Storage` interface is unchanged, and writes it in a second transaction.
- **Cost.** One resync of the team after such a restore.
- **Not reproduced or changed.** By reading, a removal that is saved without its page on a full disk can outlive a restore in the same way. Recording it needs space on that disk.
- **Tests.** `LatePageTest.resyncsIfRestoreHasLostEarlyRemoval`, and "resyncs if a restore has lost an early removal" in `late-pages.test.js`
