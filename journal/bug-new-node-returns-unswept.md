# A new node that was removed and added again kept erased data

The simulation found it (seed 1000003620): a purge read `erased` while the log of the returned node had its data.

- **Cause.** A data directory that starts empty passes its first `OldDiskCheck` without a record. That also held after it had stored data, and had missed a sweep while it was removed.
- **Fix.** A node that learns of its removal no longer counts as new. Its return then causes a full sweep, like an old disk.
- **Wrong guess.** That a sweep had passed a waiting handoff. Two other seeds with the same message were errors of the scan: a chunk ended within the marker of another value, and
  the next command's tag starts with `>`. `MarkerScanner` now excludes that tag.
- **Test.** `ErasureTest.newNodeThatMissesASweepWhileItIsRemovedErasesWhenItReturns`.
- **Cost.** None.
- **Left.** A node still passes if it is cut off from before its first check until it is added again, and does not restart.

An independent reviewer (a model) reproduced that remainder in the simulated cluster: the purge read `erased` at 5 and 30 s while the node's log had the value, which was gone by 70 s.
`ErasureTest.newNodeThatNeverLearnsOfItsRemovalIsNotYetPending` expects it. Left to try: the controller counts each node's removals, and the node compares that count with the one at its start.
