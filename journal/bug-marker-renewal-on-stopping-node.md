# A stopping node logged an exception from the renewal of its marker

The checker of `history-check`, which an independent tester (a model) wrote, reported a `RejectedExecutionException` in one of five histories.

- **Cause.** A revoke asks each node to renew its `CopyMarker`. A stopping node had already shut down that executor, and the rejection counted as an unexpected error.
- **Fix.** The request fails as unavailable, like any other to a node that is down. It costs nothing.
- **Test.** `CopyMarkerTest.renewalOnAStoppingNodeIsUnavailable`
