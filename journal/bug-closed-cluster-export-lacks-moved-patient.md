# A permanently closed cluster cannot be backed up if a partition has lost a patient's arrival

A developer (a model) found it by adding a backup to a tester's script for [disagreeing partitions](bug-disagreeing-partition-stops-replicas.md).

## Cause

The directory names a home that has no copy of the patient. The export took that for a running move, and `backup run` exited after its retries.

## Fix

In a permanently closed cluster, the export of one patient asks every partition, and takes the newest copy: a home, a mirror, or an evicted copy whose handoff has not ended.
Without any, it answers 409. `backup run` and `export` then name the patient as lost, and continue. A restore creates it without records, so tablets' writes with a base are held.

The first attempt asked only the teams that the directory knows. It missed the mirrors of patients whose directory was on the old disk too.

The second compared only versions. A held write takes none, so a former home on the old disk tied with the current one, and 12 of 24 exports lacked the held write. The number of journal entries now breaks that tie.
A mirror with a higher version still precedes a home, because either choice omits writes that the lost disk had.

## Test

`cases/recovery/closed_cluster_export_lacks_moved_patient`, which also restores the backup and compares every patient. Its second scenario failed before the tie was broken. No test covers the evicted copy.

## Cost

Each such patient needs one lookup in every team. A mirror has no keys, so a replayed write of that patient is not recognized as a duplicate.
