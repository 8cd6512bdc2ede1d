# A token with a new key got 401 while the JWKS was unreachable

An independent tester (a model) found it. Both clients end a sync on 401, and each new token had the same key.

**Cause.** For five seconds after a fetch, an unknown `kid` counted as refuted, even if that fetch had failed.

**Fix.** It gets 503 until a fetch succeeds.

**Test.** The case `new_key_gets_401_in_jwks_outage`. `AuthenticatorTest.keepsItsKeysAfterAFailedFetch` had waited for the wrong 401.

**Cost.** During such an outage, a token of another provider gets 503 too.
