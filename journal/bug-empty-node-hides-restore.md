# An empty node hides a restore of copied files

An independent tester (a model) found it. Two nodes started on copies and one on an empty directory, and the cluster served purged text.

**Cause.** A node without a marker counted as one on its original files, which shows that the others were merely moved.

**Fix.** A node that has started on an empty directory shows that only after it has caught up.

Another independent tester (a model) then did the same with an empty spare, which has caught up at once. Only nodes that have replicas are now asked and counted.

A restore in place that skips unchanged files, as `rsync` does, also kept the marker. It is now renewed every minute, so the restore must create the old one again.

**What remains.** Files of release 0.3.0 have no marker, so only the first lost cursor closes those clusters. [A later fix](bug-undeclared-restore-serves-purged-data.md#restores-in-place) covers the minute after a copy.

**Tests.** `cases/recovery/empty_spare_hides_restore`, `cases/recovery/undeclared_restore_serves_purged_data` and `CopyMarkerTest`

**Cost.** A moved node waits longer if all others that answer are empty.
