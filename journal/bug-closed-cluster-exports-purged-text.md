# The export of a permanently closed cluster has purged text (open)

**Found by** an independent tester (a model). Promise X4. It needs the loss of a partition's majority.

**How it showed.** Three nodes with one replica. After purges, one node restarted on an old disk, and the cluster closed permanently. `epochsync export` wrote the text of 41 of 95 patients
whose purge a surviving directory had. `restore` applies those purges, so a cluster restored from the same state has none of that text.

**Cause.** `ExportPlanner.planPatients` exports each home as its partition has it, and relies on the purge having reached that partition. The old disk has lost the purge.
`ExportMerger` drops a state only if it has read the directory's purged entry first.

**What was tried.** It was reproduced, and three fixes were assessed by reading. None was implemented, for lack of time to test it.

- A filter in `ExportMerger` leaves the text in the pages of the API, which X4 covers.
- A filter in `ExportRead` by `PatientEntry.isPurged` covers whole patients only. Purges of records and held writes are in the directory's `PurgeLedger`,
  and need the redaction that `PatientArchive` does in a restore, for states and changes. That is the likely fix.
- Refusing the export also refuses the backup, which reads the same pages and can be the only way to save the cluster's data.

**Test.** `closed_cluster_exports_purged_text`, expected to fail. It covers purges of whole patients.
