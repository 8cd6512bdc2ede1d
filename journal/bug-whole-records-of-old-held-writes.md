# A write that 0.3.0 held missed the changes of a whole record that no operation names

Found by reading, by a developer (a model). After an upgrade, a dose with `wholeRecords: ["order"]` was released without a conflict although the order had been purged.
The same held for an edit of the order, if the write had no operation on it.

- **Cause.** Release 0.3.0 stored only the hashes of a held write's whole records. A plan checks records by ID, and took those from the operations.
- **Fix.** `HeldGroups` searches the patient's live, deleted and purged records for the hashes that no operation explains. `RecordSearch` keeps only the matches of each page.
- **Rejected.** Resolving the hashes once at the upgrade. A record can be created later, and a backup of 0.3.0 can be restored later.
- **Cost.** While a patient has such a write, its reviews and releases read all its record pages. The format is unchanged. Speed was not measured.
- **Tests.** `ReleaseTest.purgeOfAWholeRecordIsAChangeForAWriteThatHasOnlyItsHash` and `writeThatHasOnlyTheHashesOfItsWholeRecordsConflictsWithTheirChanges`.
