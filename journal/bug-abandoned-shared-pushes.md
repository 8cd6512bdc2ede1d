# T42: abandoned pushes to shared patients stopped a node

Found by an independent tester (a model). Pushes of 800 kB whose callers timed out stopped a node with 384 MiB in 6 of 8 tries.

- **Cause.** From the code; the one run of the case on 0.3.0 during this fix passed. A caller that leaves no longer waits for the
  mirror, so the outboxes fill to their budget. That is 192 MiB for the cluster whatever the heap, and was on the heap without a charge.
- **Fix.** As for [T41](bug-shared-patient-crash-loop.md): fragments are buffered changes, so they cause checkpoints, leave memory,
  and are subject to the pause of [T40](bug-catch-up-heap-exhaustion.md).
- **Tests.** `LargeMessageTest.undeliveredFragmentsAreChargedUntilTheyAreTrimmed` and
  `checkpointWritesFragmentsInBoundedBatchesAndReleasesThem`, the tester's case `abandoned_shared_pushes`.
- **Cost.** That of T41.
