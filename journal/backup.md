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

Six complete later rounds missed the requirement, with a maximum lag of 2.3 to 6.1 s, snapshots of 72 to 113 s and a restore of 102 s.

| Backup | Catch-up p99 by round, s |
| --- | --- |
| None | 30.9, 10.7, 10.7, 10.6, 14.0, 13.1 |
| Archiving | 16.4, 12.3, 16.3, 12.1, 17.7, 11.5 |
| Snapshot | 16.9, 13.0, 21.2, 18.7, 25.4, 12.1 |

### Events as references

The team's segment already has each journal entry, and drops it only in a checkpoint, which also stores the events. An unstored event is therefore now a sequence, a time and
a position in the segment's slab. The state thread encodes nothing, a checkpoint copies the bytes, and only a reader decodes them. All entries take this path, because
the events' lengths decide the offsets, which must be equal on all replicas.

The benchmark had a fault too. Two runs at scale 0.03 took 40 and 53 s instead of 8 to 15 s, with trimmed indexes and 50 times the samples in image loads. In the one whose log was kept, 34 of 64
leaders were misplaced after the restart, and rebalancing waited 110 s for the end of the bulk load. That may explain the outliers above. The script now waits for even leader counts.
The following rounds have both changes, so they do not show the gain of either alone. No run had a violation.

| Backup | Catch-up p99 by round, s | Encoding events, % of samples | Reading pages | Checkpoints | Collector |
| --- | --- | --- | --- | --- | --- |
| None | 12.7, 11.7, 11.2, 10.8, 11.0, 11.7 | 0 | 0 | 0 to 0.3 | 2.0 to 2.6 |
| Archiving | 15.0, 12.7, 12.0, 12.1, 11.6, 14.1 | 0.1 to 0.3 | 0.5 to 1.0 | 0 to 0.3 | 2.7 to 4.4 |
| Snapshot | 14.0, 12.1, 10.7, 11.9, 10.7, 12.4 | 0.2 to 0.4 | 0.4 to 1.1 | 0 to 0.7 | 2.3 to 5.5 |

The maximum lags were 2.0, 3.3, 2.3, 1.7, 2.6 and 2.6 s. The snapshots took 70, 72, 69, 94, 83 and 97 s, and the restore 93 s.

Archiving still adds 10.3% at the median and 12% on average, although these columns add only about 2% of the samples. The rest is unexplained. Not tested: whether it comes from the backup's
syncs on the nodes' disk, or from its 128 requests a second. Compilers take 16 to 27% of the samples in all three cases, because the nodes have just started.

## Faults found in review

- With `--retention` below `--interval`, a purge's `backupsExpireAt` preceded the deletion of the newest backup, which stays until it is replaced.
  The start of the next snapshot was still too early. The expiry now allows that snapshot a whole interval, and moves ahead while it is late.
  A fixed time would require deleting the only complete backup.
- A restored cluster knew no stores and no backups, so a purge looked complete. The binary export now has both. A restored store has epoch 0, and epoch 1 stands for all
  removals of the lost history. Restoring the access logs would have spared listing stores that had confirmed an old purge, but they resync anyway.
- A node that started from an old copy of its disk kept erased data. Its own cleanup would not suffice, because it can send a snapshot first, so `OldDiskCheck` starts a sweep on all nodes.
  Without the check, all four cases of `ErasureTest.nodeThatStartsFromAnOldCopyOfItsDiskErasesAgain` fail.
- The round in which a cursor expired was still archived. After a restore from copies of disks, its other pages can be from the new history.
  Dropping that round was not enough: a stream that answered rounds before the expired one still added its page, and a restore then applied a write of the new
  history on top of the lost one. `BackupTest.archivesNoPageOfTheNewHistoryAfterAnUndeclaredRestore` shows it. A page from a new term now waits for `HistoryGuard`.
  Requiring every stream's answer for every segment was simpler, but one unavailable partition would have stopped the whole backup. It still does after a resumption.
- The backup reported its position once a second, which the lag metric counted as lag. It now reports each advance.

## The drill in the simulation

`SegmentBuilder` has no threads or clock, and `Restorer` takes its executors, so the simulation runs both. That replaced the simulation's own reader of the export.
The first 300 seeds found two gaps:

- A patient whose import was archived only in its home's stream came back in that team alone, and a repeated import skipped it. Its creation event now has the whole assignment.
- When a patient moves between two teams of one tablet, the removal can arrive first, and erases the writes that the tablet kept for a replay. Delaying the erasure
  until the other teams have answered would break "removals come first".
