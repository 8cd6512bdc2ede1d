# Places that could stop a node or block a partition

A model read release 0.3.0 for items that are not split, memory that is not reserved, permanent errors that are retried, and stale state on
workers. These are the places that no tester had reproduced. "By reading" means that no run confirms the result.

## Items that must fit a bound

| Place | Result |
| --- | --- |
| A refusal's conflicts and `Refuse` steps | Fixed with [T59](bug-decisions-above-entry-limit.md). The steps have each key of an 8 MiB body once. |
| `WriteRules.findSources` | T59 bounded one hold. [Several in one push](bug-holds-exceed-log-entry.md) are fixed now. |
| `PatientCopy.captureRow`, `DirectoryEntry.captureRow` | Fixed with [T48](bug-large-row-snapshot.md), which splits any row. |
| `NodeReportService.readPatients` | Fixed: a page ends after 20,000 names of teams. `SharedPatientListingTest`. |
| `HeldWriteCounts.readPage`, `Directories.readPatients` | Fixed in the same way, and by requests of 500 patients. By reading, without a test. |
| A group's `keys` above a body of 8 MiB | It gets 413, as documented. 100,000 UUIDs need 3.9 MB. A discard can name any part of a group. |

## Memory

| Place | Result |
| --- | --- |
| Queued imports in `DirectoryEntry`, `PurgeLedger.advancePurges` | Fixed with [T58](bug-purge-results.md). |
| `AuditLog.append`; `Inbox.partialMessage` | Fixed with [T40](bug-catch-up-heap-exhaustion.md); with [T41](bug-shared-patient-crash-loop.md). |
| `Timeline.startTerm` | Fixed: 64 terms had each team's name, 8 KB for a long one. In memory they now have its number. `TimelineMemoryTest`. |
| `ContentExport.readChunks`, and the page of an export | Each still holds one whole patient, and runs alone on its shard. The cases of [T50](bug-reassign-with-held-writes.md) and [T55](bug-export-large-patient.md) pass with the largest patient and the smallest heap. By default, each further shard has 1 GiB. |
| `RestorePlanner` | It holds the audit trails of up to eight partitions in the `restore` command, not in a node. A command that runs out of heap continues with a larger one. By reading. |
| `HeldWriteListing.readWrites`, `Purges.findDiscardedWrite`, running pushes | [Reproduced and fixed](bug-concurrent-ledger-loads.md). |
| `PurgeListing.listPurges`, `AuditTrail` | [Reproduced and fixed](bug-purge-listing-exhausts-heap.md). |
| `ConflictFinder` with deletes; `SizeCheck` of a release | Reproduced and fixed: [deletes](bug-deletes-of-wide-records-exhaust-heap.md), [releases](bug-release-of-many-fields.md). |
| `CallLedger` | [Reproduced and fixed](bug-idempotency-keys-fill-heap.md). |
| Outboxes above their budget | Since T41, their fragments share their bytes, count as buffered changes and leave memory with a checkpoint. |
| Page boundaries | About 10 bytes for each patient, in the heap outside the pool, as the manual says. |

## Retries

| Place | Result |
| --- | --- |
| `PartitionRouter.encodeRefusal`, `Messenger.serveRequest`, `CommandQueue.proposeEntry` | Fixed: an oversized command, request or response fails alone, with `too_large`. An unexpected error is logged, and stays a 503. `OversizedRequestTest` covers commands and requests. |
| `HandoffSender`, `OutboxShipper`, `AccessDriver`, `DeviceConfirmations`, `EntryApplier`, `ClusterNode.attemptDeclaration` | Each must retry, and now logs a failure that lasts for 30 s. `FailureLogTest`. |
| `StatusJob.readPatient` | It still answers `retry`, and now logs an unexpected error. |
| `Directories.attemptAtHome` | Fixed: a review that must be routed again is not logged. `CopyAdmissionTest.releaseThatWaitsForAHandoffAddsNoLogEntries`. |
| `ExportRead.sendPlanned` | Unchanged. A page is read again only while its partition gets purges faster than it reads a page, and holds no memory in between. By reading. |

## Stale state on workers

[T39](bug-false-corruption.md) fixed all of these in one place: `StatusJob.readCopy`, `AwaitingWrites.listAtHome`, `ExportPlanner.captureState`,
`CachedImage.createImageLoad`, reads that outlive a snapshot's installation, and `PatientIndex.of`.

## Disks

| Place | Result |
| --- | --- |
| Releases in a shortage; copies for other teams | [Fixed](bug-shared-imports-use-disk-reserve.md). |
| Folds and the migration of held writes on a full disk | Their writes wait for space, and hold no lock that a read needs. A replica that migrates serves nothing until then. By reading. |
| All disks full | `CopyAdmissionTest` and `cases/memory/pause_on_full_disk_stops_reads`. Below 32 MiB on a majority, no entry can be stored. |
| A hung store beside a working log | Not tested. Both are in `dataDirectory`, and only a hung log makes a node unready or a leader resign. |

## Extreme shapes

One run of all 29 shapes on an overloaded machine had no exit, and memory stayed within its bounds. 28 gave right answers. In `active_teams`, one batch
outlasted the client's 60 s, as it did in a run of the code before these fixes under the same load.

Another run, of `a128196f` on 4 cores of a loaded machine, had right answers in all 29 shapes, no exit, and memory within its bounds. The command exited with 1, because in five shapes
an unrelated write took 292 to 611 ms, above its limit of 250 ms.

## The testers' cases on 4 cores

Each of the testers' cases of T49 to T64, and of their group `memory`, ran on 4 cores, mostly beside one or two others.

| Cases | Commits | Result |
| --- | --- | --- |
| The races of memory: `abandoned_shared_pushes`, `catch_up_heap_exhaustion`, `mixed_load_on_smallest_heap`, `snapshot_export_heap_exhaustion`, `thread_buffers_heap_exhaustion` | `727d44ca` | Each passed three times. |
| The faults of T61 to T64 | `a128196f`, `fff32630` | Each passed three times. |
| `record_purge_of_shared_patient` | `a128196f`, `fff32630` | It **failed once**, and passed three times alone. |
| The other 23 | `a128196f` | Each passed once. |

In the failed run, two other clusters and a build shared the cores. No node exited, but leaders changed often, and the purges still got 503 after the case's 120 s.
Alone, the whole case takes about 100 s. In one such run each node had 20 to 28 full collections, none of which left more than 191 MiB of the 384. So that purge is slow at the smallest heap, which was not changed.

## Catching up with a heap of 4 GiB

Three nodes with 4 GiB each and 64 partitions ran on 5 shared cores. One was killed. Twelve clients then pushed notes of 1,000 bytes, 100 to a
request, to 12,800 patients of 64 teams. The node was started again while about 2,100 writes/s continued. One run each:

| Missed writes | Snapshots sent | Ready and caught up after |
| --- | --- | --- |
| 2.2 million, 2.2 GB | 0 | 166 s |
| 3.7 million, 3.7 GB | 67 | 72 s |

No node exited, or logged an error or a shortage of memory. First syncs of three teams had as many records on that node as on another.
