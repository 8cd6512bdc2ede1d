# A response that could not be decoded halted the node

Found by reading the code. In a rolling upgrade, a leader with a new variant would have stopped every older node that called it.

- **Cause.** `PartitionRouter` decoded inside a callback of `Futures.onComplete`, where an exception halts the node. All other callers decode in a dependent stage.
- **Fix.** The call fails as unavailable with an unknown outcome. It is not retried, because the leader would repeat the response.
- **Test.** `PartitionRouterTest`, whose five inputs fail without the fix.
