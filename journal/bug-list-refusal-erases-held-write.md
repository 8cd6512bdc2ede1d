# K11: a proxy's 403 or 404 for the list of teams erased a held write's text on the tablet

An independent tester (a model) found it. Release 0.3.0 erases the text on every such move.

**Cause.** Both clients remembered that a request had lacked a token, and a later removal erased the text on that evidence. Two earlier fixes ([1](bug-stale-token-failure-erases-held-write.md), [2](bug-stale-team-list-failure-erases-held-write.md)) only narrowed when that state ended.

**Fix.** That state is gone. Only a status call that was sent after the removal decides: its answer confirms the loss, or its failure shows that there is no token. A removal repeats a refused call at once. A refusal other than 401 can be a proxy's rule for one path, so it counts only while pulls with the token are refused too, or if the store has no team.

The same change ends three related faults:
- With another invalid token for each request, the text could stay.
- The TypeScript client pulled no removals after a proxy's 401 without a problem code.
- Without a token, an applied Java admission to a team without a cursor never expired. It is now retained when the list of teams is refused, and expires 72 hours later.

**Rejected.** Ending the state at a successful pull, because a removal can precede that pull.

**Test.** `TokenlessErasureTest`, `removals.test.js`, and the case `list-refusal-erases-held-write`.

**Cost.** One more status call after a removal without a token. If the link fails before it, the hidden text stays until the next sync, and the store confirms nothing.
