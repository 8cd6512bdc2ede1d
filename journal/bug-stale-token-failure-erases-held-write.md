# K11: a past token failure erased a held write on a move

Found by an independent tester (a model). In Java, one push got 401, the renewed token worked, and a move between the user's teams then erased a held write's text on the tablet.

**Cause.** Any request's token failure counted as a missing token until the next list of teams. TypeScript had the same mistake for the status call.

**Fix.** Only the latest list of teams or status call decides. A removal requests a status call at once, so a token that is still invalid erases the text as before.

**Test.** `ReplayTest.removalAfterTokenRenewalKeepsHeldWrite`, and `removals.test.js`: "keeps a held write of a removed patient after a status call has accepted the token again".

**Cost.** If the token expires between two lists of teams, the erasure waits for one failed status call.
