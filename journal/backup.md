# Export, backup and restore

A restored copy of disks brought back a purged patient, and billing could not read a visit that ended just before a discharge.

## Design

| Decision | Reason |
| --- | --- |
| Each partition has an export log beside its feeds. | A feed has no keys or held writes, and hides a patient that has left. The cost is a second copy of each event, so recording starts with the first export. |
| A patient's events have a sequence number besides the version. | Held and discarded writes take no version, so versions cannot show that one is missing. |
| A backup is a client of the export. | Billing and backups share one purge filter and fence, and the result does not depend on the number of partitions. |
| A restore first groups all records by patient in an encrypted temporary file. | Every file is checked, and every purge is known, before anything is written. |

## Measurements

`bin/bench-backup` at scale 0.125 with TLS, on a virtual machine with 32 AMD EPYC cores. Each of three nodes had 2 cores and a heap of 1,900 MiB.
The generator and the backup shared 4 cores, and the target was a directory on the nodes' disk. Three clusters ran their storms at the same time, each just after a
restart, which made the storms about twice as long as that of one warm cluster.

| Figure, at `6d774aa` | Runs |
| --- | --- |
| Snapshot of an idle cluster on all cores, with heaps of 6,000 MiB | 33 s |
| Snapshot from 5 s before a storm; the live load ended after 25 s | 84 s, 70 s |
| Restore of 4.2 GB, alone on the machine | 85 s |
| Lag metric, median | 1.0 s, 1.2 s |
| Lag metric, maximum | 7.8 s, 6.2 s |

The restore checks files for at least its first 30 s, on about two cores, while the nodes are idle. Afterwards the nodes' cores are the limit.

The storms' p99 of these runs is unusable. The three directories were copied with hard links, so all generators wrote one report file.

Two later rounds had separate reports. Each row is one run without violations, and the rows of a round ran at the same time.
The generators lagged by 0.6 to 0.8 s at p99, and the two baselines differ by 20%, so the cost is not precise.

| Round | Backup | Catch-up p99, s | Live write p99, ms | Server CPU, s | Lag p50, p90, maximum, s | Snapshot, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | None, export stopped | 12.8 | 537 | 106 | | |
| 1 | Archiving | 15.5 | 1,878 | 118 | 0.2, 1.7, 6.4 | |
| 1 | Archiving, variant | 15.1 | 872 | 116 | 0.6, 1.0, 2.5 | |
| 2 | None, export stopped | 10.7 | 201 | 99 | | |
| 2 | Snapshot | 13.0 | 236 | 123 | | 82 |
| 2 | Snapshot, variant | 12.7 | 261 | 119 | | 82 |

The variant changes only `ExportRead`: pages of changes get the priority `READ` instead of `BULK_READ`, and a page of a snapshot waits up to 5 s
while `BulkLoad.hasWaitingCatchUps`. It met the lag requirement here, but hardly lowers the cost to the storm. At scale 0.03, with the whole cluster, the generator and a build
on 4 cores, its lag reached 11 s. The variant is now the only design.

### Where the cost is

These runs, just after `fb852f9d`, gave the backup two cores of its own and profiled the storm's first 10 s with async-profiler. Six rounds of three clusters were planned, but
only five clusters started: one copy had the ports that all copies had stored, so their nodes met, saw two leaders in one term, and halted. Only the last two rows ran at the same time.

| Backup | Catch-up p99, s | Snapshot, s | Encoding events, % of samples | Reading pages | Checkpoints | Collector | Leases |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Archiving; lag 0.2 s, at most 2.3 s | 9.7 | | 1.7 | 0.7 | 6.1 | 7.8 | 0.5 |
| Snapshot | 9.3 | 61 | 1.9 | 0.8 | 7.4 | 7.6 | 0.5 |
| Snapshot | 9.4 | 65 | 1.6 | 0.6 | 7.3 | 8.0 | 0.5 |
| Snapshot | 10.8 | 84 | 1.5 | 1.0 | 3.8 | 8.3 | 0.6 |
| None, export stopped | 10.9 | | 0.1 | 0 | 1.1 | 5.8 | 0.5 |

The export adds 8 to 11% of the samples, which is too close to the limit for one pair to decide. Requests and leases, the earlier suspects, cost under 1%. Checkpoints cost the most. The likely cause is that
unstored events count against the checkpoint budget, so a storm that otherwise fits its reserve now exceeds it, and each checkpoint also writes the segments and feed blocks.
Not tried: keeping an event as a reference to its log entry until a reader or a checkpoint needs it, which would also move its encoding off the state thread.

## Faults found in review

- With `--retention` below `--interval`, a purge's `backupsExpireAt` preceded the deletion of the newest backup, which stays until it is replaced.
  `BackupTest.reportsNoExpiryBeforeTheNextSnapshot` covers it.
- The round in which a cursor expired was still archived. After a restore from copies of disks, its other pages can be from the new history.
  Dropping that round was not enough: a stream that answered rounds before the expired one still added its page, and a restore then applied a write of the new
  history on top of the lost one. `BackupTest.archivesNoPageOfTheNewHistoryAfterAnUndeclaredRestore` shows it. A page from a new term now waits for `HistoryGuard`.
  Requiring every stream's answer for every segment was simpler, but one unavailable partition would have stopped the whole backup. It still does after a resumption.
- The backup reported its position once a second, which the lag metric counted as lag. It now reports each advance.

## The drill in the simulation

`SegmentBuilder` has no threads or clock, and `Restorer` takes its executors, so the simulation runs both. That replaced the simulation's own reader of the export.
The first 300 seeds found two gaps, which the documents now state:

- A patient whose import was archived only in its home's stream comes back in that team alone, and a repeated import skips it. The operator must repeat the assignment.
- When a patient moves between two teams of one tablet, the removal can arrive first, and erases the writes that the tablet kept for a replay. Delaying the erasure
  until the other teams have answered would break "removals come first".
