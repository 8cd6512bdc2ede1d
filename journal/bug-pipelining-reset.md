# T122: a connection with four pipelined requests was reset

Found by an independent tester (a model). The client always had a request queued, far below the limits.

**Cause.** The count of pipelined bytes was reset only when the queue was empty.

**Fix.** It is computed again from the queue whenever a request leaves it.

**Test.** `HttpServerTest.servesAClientThatAlwaysHasPipelinedRequests`, and the case `pipelining_window_reset`.

**Cost.** None.
