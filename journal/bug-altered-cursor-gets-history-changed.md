# C7: an altered cursor got `history_changed`

Found by an independent tester (a model). 133 of 1,500 random alterations of a cursor got `history_changed` instead of `cursor_invalid`. This was a regression of the fix for a lost cursor key.

**Cause.** Any text with a higher key ID and a readable prefix counted as a cursor whose key a restore had lost. An alteration that shifts the bytes changes both the key ID and the timeline.

**Fix.** The key ID must be one of the next 4, and the text must be canonical Base64 of exactly one cursor and an HMAC. The server cannot verify a lost key's HMAC, so an alteration that yields such a key ID and another well-formed timeline still gets `history_changed`. That causes the same resync, and a replay.

**Test.** `CursorCodecTest.onlyWellFormedCursorOfNearbyKeyCanHaveLostKey`.

**Cost.** After a restore that loses more than 4 rotations, the reason is `cursor_invalid`, and the [check of states](bug-reissued-version-hides-lost-write.md) finds the lost writes.
