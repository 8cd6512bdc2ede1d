# A purge stayed `erased` with an old disk, if a later sweep was still running

Found by an independent reviewer (a model), who read the sweep for the review of check I11. It was a gap in the [fix of T92](bug-old-disk-status.md).

**Cause.** A sweep that replaces an unfinished one marks the earlier purges as erased once every node has completed that one. Disks recorded purges only at
the end of the last sweep, so until then a copy from before the first sweep passed the check of disks.

**Fix.** Every disk records those purges before they are marked, and the check then requires them.

**Failed attempt.** The first test stalled the second sweep by suspending maintenance jobs, which also write that record.

**Test.** `ErasureTest.oldDiskCountsAgainstAPurgeThatWasErasedDuringALaterSweep`, in the simulated cluster. It was not tried on real processes.

**Cost.** One request and one synced file on each node for each such sweep. Not measured.
