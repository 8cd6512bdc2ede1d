# T6: a resync without a token erased replay copies

Found by an independent tester (a model). A restore then lost an acknowledged write. The journal knew it as J4.

**Cause.** A resync without states counted as the loss of every patient, and so did one on a full disk.

**Fix.** That of [the move](bug-move-erases-replay-copy.md): only a status call confirms a loss.

**Test.** The fixture `resync-without-states`, `ReplayTest.removalWithoutTokenErasesHeldWriteAndKeepsRetainedOne`, `removals.test.js`, and the case `tokenless-resync-erases-replay-copy`.

**Cost.** As for the move.
