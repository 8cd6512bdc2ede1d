# T70: an oversized token blocked removals

Found by an independent tester (a model). A token above 8 KiB got 413, and a revoked team stayed visible.

**Cause.** Both clients pulled without a token only after 401.

**Fix.** They also do so after the other refusals that a token can cause, including those of a proxy.

**Test.** `TokenTest.getsRemovalsAfterAnyRefusalOfItsToken`, `removals.test.js`, and the case `oversized-token-blocks-removals`.

**Cost.** One more request after such a refusal.
