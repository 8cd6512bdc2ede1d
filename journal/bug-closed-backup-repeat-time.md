# `restore` printed a `repeat since` that was too late for the backup of a closed cluster

**Found by** an independent tester (a model). Promises B8 and B9.

**How it showed.** Three nodes with one replica. One node restarted on an old disk, and the cluster closed permanently. A backup taken 65 s later was restored.
The printed time followed the lost purges and assignments, so none was repeated. Tablets got 6 of 18 purged charts, and a former team got 6 of 18 later charts.

**Cause.** `Restorer` derived the time from the backup's heartbeats. They prove that the backup has what its cluster had, but a closed cluster can itself lack acknowledged calls.
The same holds for a cluster that is closed after a restore, until the operator has repeated the calls.

**Fix.** If the backup's last manifest is of a closed cluster, the time is 0 (`1970-01-01`), and the command says why. The time at which the replica fell behind is stored nowhere,
so no later time is known to be safe. No format changes. A backup that continued after `restore open` has the usual time.

**Cost.** The operator repeats more calls, also for a `--once` backup taken between the repeats and `restore open`. A repeated `restore` that finds its work finished
reads the first file again, or all files if the backup began on a closed cluster.

**Limit.** A manifest that does not record the closure counts as open.

**Test.** `BackupTest.repeatsEveryCallUnlessTheBackupHasSeenTheClusterOpen`, which failed without the fix.
The original case, with the 65 s delay, passes on real processes.
