# A proxy's `Retry-After` made `sync` hang

Found by an independent tester (a model). After 503 with `Retry-After: 3600`, the TypeScript `sync` slept for an hour, whatever its `retryTimeoutMillis`.

**Cause.** The timeout was checked only before the delay.

**Fix.** A task fails at once if `Retry-After` reaches beyond the timeout.

**Test.** `network.test.js`.

**Cost.** None.
