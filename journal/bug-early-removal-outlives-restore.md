# A removal without its cursor outlived a restore

Found by an independent tester (a model), in both clients. No release had this trigger.

- **How it showed.** The confirmation of a [late page](../docs/reference/api.md#late-pages) removed a patient. A restore lost that reassignment, and nobody repeated it. The patient stayed missing, and its next change showed a partial chart.
- **Cause.** Such a removal is stored with the older cursor, which is still valid in the restored history.
- **Fix.** The store records each such patient until a page repeats its removal. If a later pull completes the removals without it, the client resyncs the team, as after a gap. That needs no declaration of the restore. TypeScript keeps the IDs in the team's row. Java keeps an empty partial state, so its `Storage` interface is unchanged. It first wrote that in a second transaction, so a failure between the two brought the bug back, and called no `onGap`. It now uses one transaction, and calls `onGap`.
- **Gap in the first fix.** An independent tester (a model) found that TypeScript skipped the whole check for a late page whose confirmation had another removal. It now exempts only that removal's patient.
- **Cost.** One resync of the team after such a restore.
- **Second trigger.** A removal that is saved without its page on a full disk outlived a restore in the same way, in both clients, which that tester reproduced on real processes. If such a removal deletes a copy, it now leaves the same record, with a 32-bit hash instead of the patient's ID. Java also checks the removals that are still only in memory.
- **Rejected by reading.** Clearing the cursor would end the removals without a token, and resync a team onto a full disk after a plain reassignment. A count would take another patient's removal for the repetition.
- **Cost on a full disk.** The removal's transaction writes one more small row. That [blocked the deletion in a browser over its quota](bug-over-quota-removal-frees-nothing.md), which now stores the row afterwards. The hash stays until the next pull, and someone who has the file can test a guessed ID against it.
- **Tests.** `LatePageTest.resyncsIfRestoreHasLostEarlyRemoval`, and "resyncs if a restore has lost an early removal" in `late-pages.test.js`; `LatePageTest.storesNoEarlyRemovalWithoutItsRecord`; `FullDiskTest.resyncsIfRestoreHasLostRemoval`, "resyncs if a restore has lost an uncommitted removal" in `storage-faults.test.js`, and the case `unsaved-removal-outlives-restore`
