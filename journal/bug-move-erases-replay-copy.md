# T5: a move between own teams erased replay copies

Found by an independent tester (a model). After a move between two of the tablet's teams, a restore lost an acknowledged write. Held writes lost their text too. The journal knew it as J1.

**Cause.** Both clients erased these writes as soon as no copy remained. The old team's removal precedes the handoff, so no pull can tell a move from a loss.

**Fix.** A removal only hides them, and the store confirms nothing. The status call now returns `accessiblePatients` from the directories, and only a patient that is missing there is erased. If that call does not know an applied write, the client replays it, which also fixes J3. A revoked device erases at once. Without a token, held text is erased at once and applied writes when they expire.

**Test.** The fixtures `move-between-own-teams`, `confirmed-loss-of-patient`, `removal-after-undeclared-restore`, `loss-without-token` and `revoked-device-erases-writes`; `ReplayTest`, `removals.test.js` and `RestoreApiTest`; the cases `move-erases-replay-copy` and `move-erases-held-write`.

**Cost.** A sync that removes a patient with own writes adds a status call and a round of pulls, and a status call reads the directories twice (not measured). A tablet without a token keeps its own applied text, hidden, for up to 72 hours. A revoked device needed a [further fix](bug-revoked-device-loses-replay.md).
