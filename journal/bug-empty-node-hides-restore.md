# An empty node hides a restore of copied files

An independent tester (a model) found it. Two nodes started on copies and one on an empty directory, and the cluster served purged text.

**Cause.** A node without a marker counted as one on its original files, which shows that the others were merely moved.

**Fix.** A node that has started on an empty directory shows that only after it has caught up.

**What remains.** A restore in place that skips unchanged files, as `rsync` does, keeps the marker if the node has not restarted since the copy. Files of release 0.3.0 have none. Both count as snapshots of
block devices, so the first lost cursor closes the cluster. Renewing the marker periodically would detect the first, and was not tried.

**Test.** `cases/recovery/undeclared_restore_serves_purged_data`

**Cost.** A moved node waits longer if all others that answer are empty.
