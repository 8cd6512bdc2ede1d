# A removal without its cursor outlived a restore

Found by an independent tester (a model), in both clients. No release had this trigger.

- **How it showed.** The confirmation of a [late page](../docs/api.md#late-pages) removed a patient. A restore lost that reassignment, and nobody repeated it. The patient stayed missing, and its next change showed a partial chart.
- **Cause.** Such a removal is stored with the older cursor, which is still valid in the restored history.
- **Fix.** The store records each such patient until a page repeats its removal. If a later pull completes the removals without it, the client resyncs the team, as after a gap. That needs no declaration of the restore. TypeScript keeps the IDs in the team's row. Java keeps an empty partial state, so its `Storage` interface is unchanged, and writes it in a second transaction.
- **Gap in the first fix.** An independent tester (a model) found that TypeScript skipped the whole check for a late page whose confirmation had another removal. It now exempts only that removal's patient.
- **Cost.** One resync of the team after such a restore.
- **Open.** A removal that is saved without its page on a full disk outlives a restore in the same way, in both clients, which that tester reproduced on real processes. The same record was rejected for it by reading: it needs space on that disk, and keeps the patient's ID, which both clients' tests of that erasure forbid. A flag for the team, and a resync when the history changes, is untried. `FullDiskTest` and `storage-faults.test.js` expect the failure.
- **Tests.** `LatePageTest.resyncsIfRestoreHasLostEarlyRemoval`, and "resyncs if a restore has lost an early removal" in `late-pages.test.js`
