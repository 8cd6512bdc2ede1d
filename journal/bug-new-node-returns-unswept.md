# A new node that was removed and added again kept erased data

The simulation found it (seed 1000003620): a purge read `erased` while the log of the returned node had its data.

- **Cause.** A data directory that starts empty passes its first `OldDiskCheck` without a record. That also held after it had stored data, and had missed a sweep while it was removed.
- **First fix.** A node that learned of its removal no longer counted as new. An independent reviewer (a model) showed the gap: a node that is cut off until it is added again
  receives only the latest version of its record, and never sees the removal.
- **Fix.** Once a new node has had a replica, any new version of its record ends its exemption. It synchronizes its cache before it uses the exemption,
  because the check can precede its first heartbeat. Its return then causes a full sweep, like an old disk.
- **Rejected.** A count of removals in the controller. It needs a new stored format, and the version of the record already shows that one can have happened.
- **Wrong guess.** That a sweep had passed a waiting handoff. Two other seeds with the same message were errors of the scan: a chunk ended within the marker of another value, and
  the next command's tag starts with `>`. `MarkerScanner` now excludes that tag.
- **Tests.** `ErasureTest.newNodeThatMissesASweepWhileItIsRemovedErasesWhenItReturns` and `newNodeThatNeverLearnsOfItsRemovalErasesWhenItReturns`, whose second input fails without the synchronization.
- **Cost.** A node that is drained or changes its address within a minute of starting empty causes one sweep of all teams, if any purge was erased before. Its first check needs the controller.
