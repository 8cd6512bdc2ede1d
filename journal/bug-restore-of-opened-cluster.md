# `restore` reported an open cluster as closed

**Found by** an independent tester (a model). Promises O2 and R8. A second run after `restore open` wrote nothing, printed "The cluster is closed to tablets", and exited with 0.

**Cause.** The command took every finished restore for its own interrupted run.

**Fix.** It exits with 1 if the restore is finished and the cluster is open.

**Test.** `cases/recovery/repeated_restore_of_open_cluster`, which failed before the fix.

**Cost.** One more request.
