# A second purge of an unknown record answered `changed: true`

An independent tester (a model) found it with the checker of a history.

**Cause.** A purge whose IDs the patient had never had got its own status, which counted as a change also when the IDs were blocked already.

**Fix.** From feature level 4 on, only a newly blocked ID or removed data is a change.

**Test.** `AdminCallTest.purgeNamesMissingRecordsEveryTime`, which had expected the wrong status.

**Cost.** None.
