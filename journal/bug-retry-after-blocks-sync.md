# After a long Retry-After, a following Java client sent nothing for a sync

An independent tester (a model) found it with a proxy that answered `Retry-After: 3600` for 3 s. A later `sync` timed out without a request, and a lost patient stayed visible.

**Cause.** A following client keeps its request loops, and a sync did not end their delays.

**Fix.** A sync ends each delay that is longer than the maximum backoff. Following alone still respects the header.

**Test.** `SyncClientTest.syncEndsLongRetryAfterOfFollowingClient`.

**Cost.** None.
