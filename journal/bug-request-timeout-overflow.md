# A maximal `requestTimeout` fails every request

A developer (a model) followed a tester's lead: with `Long.MAX_VALUE` milliseconds, the Java client added the time for an upload, the sum overflowed, and the request timed out at once.
The timeout is now limited to half of that value. `RequestFailureTest.maximalRequestTimeoutDoesNotOverflow` shows it.
