# The export of a permanently closed cluster had purged text

**Found by** an independent tester (a model). Promise X4. It needs the loss of a partition's majority.

**How it showed.** Three nodes with one replica. After purges, one node restarted on an old disk, and the cluster closed permanently. `epochsync export` wrote the text of 41 of 95 patients
whose purge a surviving directory had. A backup that started after those purges had that text too.

**Cause.** Each partition exports its homes and its export log, and relies on every purge having reached it. The old disk had lost them.

**Fix.** In a permanently closed cluster, `PurgeSearch` reads the purges of a page's patients from their directories, and `PurgeFilter` removes them from its states and changes.
That covers patients, records and writes, in JSON and in a backup's pages. A page that was built before the cluster closed is built again.

A redacted state keeps its version and sequence, because another stream can have real entries under the following numbers. The IDs of its new content pages therefore
depend on the purged IDs, and not only on the sequence.

**Rejected.**

- A filter in `ExportMerger` leaves the text in the pages of the API, which X4 covers.
- A filter by `PatientEntry.isPurged` covers whole patients only.
- Refusing the export also refuses the backup, which can be the only way to save the cluster's data.

**Tests.** `closed_cluster_exports_purged_text`, which failed before the fix, and `RestoreTest.stateWithoutTheDataOfALostPurgeKeepsItsSequenceAndOtherRecords`.

**Cost.** A ledger has no index by patient, so each such page reads all purges of its patients' directories, and needs their leaders. With one node of three stopped, such a page got 503, and 200 after its return. Serving it would break X4, because only that directory knows the purge.

**Limit.** If the patient's directory has lost the purge too, the cluster is like any restored one, and the operator repeats the purge in the new cluster.

**A lead that is no bug.** A snapshot has the state of an old home even if a mirror has a newer version. Those writes were lost with a majority of the home's disks, which B2 and D2 exclude.
The mirror is no better source: it lacks the keys and the held writes, so it would lose those, and the tablets' replay would apply its writes twice. From the old home, the replay supplies each once.
