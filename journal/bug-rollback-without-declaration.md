# An undeclared rollback serves purged data (open)

A developer (a model) found it in docs/operations/upgrading.md, which said only to restore the copies of the data directories. Release 0.3.0 has the same text.

**Cause.** That is an undeclared restore, which 0.3.0 does not detect before it serves. After an upgrade, a purge and such a rollback, a pull had the purged text.

**Why 0.4.0 cannot fix it.** Let cluster A stop, copy its directories, and start 0.3.0 on the copies. Let B run 0.4.0 and purge a patient in between. The copies were taken before
0.4.0 first ran, so both now have the same programs and the same files, and no code of 0.4.0 runs. A serves the patient, hence B does. The same holds if 0.4.0 starts on those copies,
which equals the first upgrade. What 0.4.0 could leave outside the data directories does not help:

| Trace | Why not |
| --- | --- |
| A required key in `node.yaml`, which 0.3.0 refuses as unknown | It breaks every existing configuration, and a rollback restores or edits that file. |
| A mark in the backup target | Nodes of 0.3.0 never read the target. |
| A mark in the tablets' stores | A new tablet or an old client library still gets the data. |

**Mitigation.** The manual has a rollback procedure that declares the restore. It costs the steps of a restore.

**Tests.** The expected failure of `undetected_restore_serves_purged_data` restores copies without the files `created-*`, as those of 0.3.0 are, and starts this release on them. CI runs no earlier release.
In one run outside CI with the programs of 0.3.0 and the declaration, the pull got 503, and after the repeated purge and `restore open`, it got `history_changed` and no purged text.
The procedure for 0.1.0 and 0.2.0 was not run.
