# T35: one unsupported key blocked the whole JWKS

Found by an independent tester (a model). With a Brainpool encryption key in the JWKS, a withdrawn key stayed valid, and a restarted node
was not ready.

**Cause.** `JWKSet.load` and `SignatureKey.create` threw for one key, which failed the fetch and kept the previous keys.

**Fix.** `JwksKeys.parseKeys` parses each key separately, and logs and ignores those that fail. Only a document without a list of keys fails
the fetch.

**Test.** `AuthenticatorTest.unusableKeyIsIgnoredAndKeepsNoWithdrawnKeyValid`, and the case `jwks_unsupported_key`.

**Cost.** A warning for each such key at each fetch.
