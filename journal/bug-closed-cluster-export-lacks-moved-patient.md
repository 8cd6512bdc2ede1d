# A permanently closed cluster cannot be backed up if a partition has lost a patient's arrival (open)

A developer (a model) found it by adding a backup to a tester's script for [disagreeing partitions](bug-disagreeing-partition-stops-replicas.md).

## Cause

The directory names a home that has no copy of the patient. The export takes that for a running move, and `backup run` exits after its retries.

## Not fixed

No fix was built. The backup could take a mirror's copy, or else list the patient as lost and continue. A backup from before the loss still restores.

## Test

`cases/recovery/closed_cluster_export_lacks_moved_patient`, which is expected to fail
