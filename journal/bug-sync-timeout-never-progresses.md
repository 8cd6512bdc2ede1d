# Syncs with a timeout never received a change on a slow link

An independent tester (a model) found it in both clients. At 48 kbit/s, four syncs of one minute each downloaded the first 360 KB of the same page of 1 MiB, and stored none of 600 notes.

**Cause.** The end of a sync cancelled the request, which did not count as a failure, so the page size never shrank.

**Fix.** A page that is incomplete half a request timeout after its first bytes is requested again with 64 KiB. That needs no memory of an earlier sync, so it also helps a background task that opens the
client anew. A request that the end of a sync cancels shrinks the size too, which covers shorter timeouts and a `fetch` that does not stream.

A second tester found that the 10 s were lost in each sync of such a background task if the page had one large change. The client now extrapolates from a frame's length after 2 s. It cannot just finish the first frame, which can be 1 MiB of small changes.

**Rejected.** Always starting with small pages, which slows every catch-up on a fast link. Counting the time from the request, which would make tablets leave the server's queue in a storm.

**Test.** `RequestFailureTest.slowPageIsRequestedAgainOnceWithSmallerSize`, `slowFrameIsRequestedAgainAsSoonAsItsRateIsKnown` and `timeoutOfSyncShrinksPageAndBatch`, and `slow-link.test.js`.

**Cost.** A link that needs over 10 s for a page wastes 2 to 10 s of download in each catch-up. A single change that needs longer than the timeout minus those 2 s still needs a longer sync, or following.
