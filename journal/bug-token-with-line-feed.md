# A token that was no valid header value stopped all removals

An independent tester (a model) found it in both clients. With a line feed after the token, as from a file, the Java client sent no request, and a revoked team stayed visible.

**Cause.** The HTTP library refused the header, and the client retried that as a failure of the network. Only a failure of the token starts the pulls that need none.

**Fix.** Both clients remove white space around a token. Any other character outside printable ASCII is a failure of the token, after its owner was checked.

**Test.** `TokenTest.ignoresWhiteSpaceAroundToken` and `getsRemovalsIfTokenIsNoHeaderValue`, and `identity.test.js`.

**Cost.** None.
