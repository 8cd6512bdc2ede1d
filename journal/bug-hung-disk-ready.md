# A node with a hung disk stayed ready

Found by an independent tester (a model). It answered every pull with 503, and the status was settled.

**Cause.** `RunningReplica.findWaitReason` did not look at the log's writes.

**Fix.** A write that has lasted 10 s makes every replica of the node wait. Readiness, `isSettled` and `ok-to-stop` follow from that. The node is not replaced by itself, because its heartbeats continue.

**Test.** `RecoveryTest.nodeWithHungDiskIsNeitherReadyNorSettled`.

**Cost.** None.
