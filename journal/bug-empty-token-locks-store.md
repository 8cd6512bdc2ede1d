# An empty token locked a Java store

Found by an independent tester (a model). A supplier returned `""` while offline. Reads and writes then failed until a token of the owner arrived, also after a restart.

**Cause.** `Ownership` treated text that names no user as the token of another one.

**Fix.** Such text only fails its request, as in TypeScript.

**Test.** `TokenTest.emptyTokenRefusesNoRead`.

**Cost.** None.
