# A JWKS response that never ended kept a withdrawn key valid

An independent tester (a model) suspected it from reading, and a developer (a model) reproduced it with a response of five spaces a second.

**Cause.** The timeout applied to each read, and one thread makes all fetches, so none followed.

**Fix.** A fetch has 10 s in all. It runs on a virtual thread, whose interrupt closes the socket.

**Test.** `JwksKeysTest`.

**Cost.** A JWKS that takes over 10 s is no longer read.
