# A browser over its quota did not delete removed patients

Found by an independent tester (a model), in Chromium. The first form was a regression of the [fix for lost removals](bug-early-removal-outlives-restore.md), which no release had. The second is older, and open.

- **How it showed.** A browser with 4 MB of charts had a quota of 2.8 MB, and all its patients left the team. They were hidden, but their rows stayed, and every `sync` and `write` threw `StoreError`, also after a restart.
- **Cause.** Over its quota, Chromium commits only transactions without a put. That fix had added a put of the team's row, with the hashes of the removed IDs, to the transaction that frees the space.
- **First fix.** If a transaction fails and its only puts are such rows, `LocalDatabase` commits its deletions alone. It keeps the rows in memory, and tries to store them after that and each later commit, and in `close`. They get a transaction of their own, because as a deferred action they would block the next deletion.
- **Its cost.** Up to two more commits for such a removal. If the client ends before the store accepts the row, the hashes are lost. A restore that loses the same removal before the next stored page then leaves the patient missing, as before that fix. No record can be added to a store that accepts no put. Keeping the removal marker set would only hide the team until its next pull. Deleting the team's row too would force a resync, but would end its removals without a token and hide its other patients offline; that was not tried.
- **Fix.** The record that such a store cannot add is now written in advance. With each page that changes a team's patients, one row gets the hashes of all their IDs. A removal without its page leaves that row alone, so a hash without a copy is the record. The deferred rows are deleted. A batch that only deletes no longer raises the format version either, which had made `wipe` fail on an older store over its quota.
- **Rejected.** A count of copies cannot tell a repeated removal from that of a patient whom the device never had. A row that is deleted as a flag would resync the team also without a restore.
- **Cost.** 9 bytes for each patient in each such page. An older store gets the row with its next page; a removal before that must put it, so over the quota it only hides.
- **Tests.** `over-quota.test.js`.

## Open: another patient stays in the index row

The headers of 32 copies share a row. If one of them stays, the removal puts that row, so nothing is deleted. The same holds if the removal changes another row, as a purge does. A second tester (a model) found that the result of a queued write, and a restart between two removals, add such a put too. The patients are hidden, and `wipe` and a revoked membership still delete everything.

No fix was implemented. Deleting only the segments was rejected by reading: the stored index would name missing segments, and after a restart only the removal marker would hide those copies. If a restore then lost the removal, the pull would show a copy that cannot be read. That fix needs a repair of such copies when the store opens.

"does not yet delete a patient over the quota if another stays in its index row" in `over-quota.test.js` expects the failure.
