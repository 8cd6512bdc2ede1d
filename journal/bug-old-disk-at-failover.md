# A purge returned to `erased` at a leader change, while a known old disk had its data

Found by an independent tester (a model). The node with the old disk had stopped before its sweep ended. It was a gap in the fix of T92.

**Cause.** Only the memory of partition 0's leader had the old disks and the request of a full sweep, and its successor cannot check a node that is down.

**Fix.** The leader commits the list with `Command.SetOldDisks` before a status reports it and before the sweep starts. A successor that finds a list starts a full sweep. Below feature level 4 the list is still only in memory.

**Test.** `ErasureTest.purgeIsNotErasedWhileAnOldCopyOfADiskHasItsData`, with a pause of each other node, and `PurgeLedgerTest.restartLoadsTheOldDiskNodes`.

**Cost.** A new command and the new table `OLD_DISKS`. A leader change restarts the full sweep. Speed was not measured.
