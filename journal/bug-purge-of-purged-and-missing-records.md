# A purge that blocked a new record ID reported `already_purged`

Found by an independent tester (a model). The purge named one purged record and one that the server had never had. It took a version and
blocked the ID, but answered `changed: false`.

**Cause.** The result counted a blocked ID as a change only if all IDs were missing.

**Fix.** From feature level 4 on, any newly blocked ID is a change.

**Test.** `AdminCallTest.purgeOfAPurgedAndAMissingRecordIsAChange`.

**Cost.** None.
