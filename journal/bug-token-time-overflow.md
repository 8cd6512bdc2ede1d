# T121: a token with a huge `nbf` was accepted

Found by an independent tester (a model). `nbf` was 2^63 - 1.

**Cause.** Nimbus multiplies seconds by 1,000 without an overflow check. A hugely negative `exp` could likewise become a future time.

**Fix.** `Authenticator.readTimeMillis` reads both claims from the payload, and saturates.

**Test.** `AuthenticatorTest.timeClaimsDoNotOverflow`, and the case `token_nbf_overflow`.

**Cost.** The payload of an uncached token is parsed twice; not measured.
