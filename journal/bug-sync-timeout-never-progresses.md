# Syncs with a timeout never received a change on a slow link

An independent tester (a model) found it in both clients. At 48 kbit/s, four syncs of one minute each downloaded the first 360 KB of the same page of 1 MiB, and stored none of 600 notes.

**Cause.** The end of a sync cancelled the request, which did not count as a failure, so the page size never shrank.

**Fix.** A page that is incomplete half a request timeout after its first bytes is requested again with 64 KiB. That needs no memory of an earlier sync, so it also helps a background task that opens the
client anew. A request that the end of a sync cancels shrinks the size too, which covers shorter timeouts and a `fetch` that does not stream.

**Rejected.** Always starting with small pages, which slows every catch-up on a fast link. Counting the time from the request, which would make tablets leave the server's queue in a storm.

**Test.** `RequestFailureTest.slowPageIsRequestedAgainOnceWithSmallerSize` and `timeoutOfSyncShrinksPageAndBatch`, and `slow-link.test.js`.

**Cost.** A link that needs over 10 s for a page wastes 10 s of download in each catch-up. A single change that needs longer than the timeout still needs a longer sync, or following.
