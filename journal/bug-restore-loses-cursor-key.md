# T8: a restore that lost the cursor key started no replay

Found by an independent tester (a model). After a key rotation and an undeclared restore, the tablet got `cursor_invalid` and replayed nothing. No alert fired.

**Cause.** The server checked the timeline only of a cursor that it could verify, and the clients replayed only after `history_changed`.

**Fix.** A cursor that names a newer key and an unknown timeline gets `history_changed`. It stays invalid for everything else, so it confirms nothing and replaces no token. Neither client takes that reason as proof of an owner any more. If a second rotation has reused the key ID, the reason is still `cursor_invalid`, and the [check of states](bug-reissued-version-hides-lost-write.md) finds the lost writes.

**Test.** `RestoreApiTest.cursorOfLostKeyGetsHistoryChangedAndGrantsNothing`, `UnownedStoreTest.historyChangeProvesNoOwner`, the fixture `state-lacks-applied-write`, and the case `restore_after_cursor_key_rotation`.

**Cost.** A member with a valid token can raise the alert with a forged cursor.
