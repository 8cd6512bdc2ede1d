# T118: an isolated spare stayed ready

Found by an independent tester (a model). It answered every request with 503.

**Cause.** Readiness counted only waiting replicas, and a spare has none.

**Fix.** A node without voters is ready only within 15 s of a response of the controller or of another node.

**Test.** `RecoveryTest.spareIsReadyOnlyWhileItReachesAnotherNode`.

**Cost.** None.
