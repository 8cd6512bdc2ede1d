# The demo exited if a node paused during its start

Found by a developer (a model), by pausing random processes of the npm tests for up to 2 s. It failed all of `demo.test.js`.

- **Cause.** After a pause, a node answers 503 to administrator calls without an expiry. The demo did not repeat its calls.
- **Fix.** It repeats them for about 30 s. The tests' own calls, which failed in the same way, are repeated too.
- **Test.** `DemoDataTest`
