# T76: a late token ended the refusal of another user

Found by an independent tester (a model). A slow call of the token supplier from before a user switch let the next user read. A second tester found the same in TypeScript.

**Cause.** Both clients took the token that returned last as the current one.

**Fix.** They number their calls, and ignore the token of a call if a later one has returned.

**Test.** `TokenTest.lateTokenOfEarlierCallDoesNotEndRefusal`, `identity.test.js`, and the case `late-token-ends-refusal`.

**Cost.** None.
