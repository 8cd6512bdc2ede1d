# T20: a token without a device bound the store

Found by an independent tester (a model). The right token was then foreign, and the queue was stuck for good.

**Cause.** The missing claim was stored as a device: the empty string in Java, `null` in TypeScript.

**Fix.** A device ID that the server cannot accept counts as none, also in a stored owner. The next valid one completes the owner.

**Test.** The fixture `token-without-device`, and the case `token-without-device-owns-store`.

**Cost.** None.
