# The end of a sweep forgets an old disk that it has not covered

A review of the sweep that waits only for the affected nodes found it.

**Cause.** The end of a sweep cleared the set of old disks. That was right while every node had to record the sweep.
An unaffected node can now miss that call, and a status call can find its old disk before the call times out. If the node then stopped, the purges on that disk read `erased` again until it returned.

**Fix.** A sweep clears only the nodes that took part in it, and those that have left the cluster.

**Test.** `PartialSweepTest.sweepDoesNotForgetAnOldDiskThatItHasNotCovered`
