# One memory budget, and releases of any size

All runs here were on a machine with a load average of 40 to 140 on 32 cores, with heaps of 384 MiB. They show outcomes, and their times say little.

## Problem

Seven mechanisms bounded memory, each without the others. Their limits added up to 94% of the heap before releases and snapshots. Two known issues
followed from that, and two cases failed in CI under load.

| Case | Evidence | Cause |
| --- | --- | --- |
| `release_on_smaller_follower` | A heap dump had 82 MB of segments, 62 MB of feed blocks, 62 MB of outbox, and 42 MB of held pages that only an idle worker referred to. | The loop variable of `WorkerPool` kept each thread's last job. The case had no margin for that, because an entry held four copies of its release. |
| `concurrent_releases_heap_exhaustion` | With three busy loops on each of its two cores, 16 of 20 calls still got 503 after 90 s. | A queued release was loaded and planned after its deadline, and only then dropped, so each repeat paid for all again. Its loads and the checkpoints that it waited for had niceness 11. |
| `export_during_fold_of_large_ledger` | A dump had a load, a fold and an export of the same 75 MB row at once. | Each had its own limit. |

The two causes of the second row were fixed together, and the case then passed under the same load. Their separate gains were not measured.

## Applying a release

| Option | Result |
| --- | --- |
| Fewer copies in one step | [Failed three times](bug-release-above-heap-share.md). Small writes to 64 teams also need one message for each team and write. |
| The checkpoint's batch outside the heap | Not built. RocksDB copies the batch twice more, so the excess only moves to native memory. |
| Several log entries behind a marker | Not built. A purge or a reassignment arrives in an inbox's order, so it must wait, cancel the rest, or finish the release in one step. |
| **One entry, applied in parts** | Kept. No command can come between two parts, and each replica chooses its own part size. |

`PartialReview` stores the progress, so a checkpoint or a snapshot can fall between parts. The applied index stays, and Raft delivers the entry again. Meanwhile
`StateLoader` and `CachedStore.findLoaded` hide the state.

- **Wrong guess: the outbox may ship the first parts, because they are committed.** Seeds 46 and 164 showed a mirror's reader with a change that no replica of the home had finished. The shipper now waits.
- The clock of the call ledger expires a bounded number of keys for each entry, so only the first part may advance it.
- **Cost.** The partition serves nothing between the parts. Before, it applied no entry until the checkpoints had caught up, but could serve its open streams.

## Planning a release

A write's effect on a record depends on no other record, so `ReleaseInput` divides the record IDs into ranges of 8 MiB, and passes over the writes once for each.
Passing over the writes once and evicting records was rejected: writes with scattered records would load every page for each write.

- The time grows with the number of ranges times the writes that span them. 60 writes of 10,000 scattered records each, over 600,000 existing ones, took 27 s for the review and 33 s for the release, with its repeats.
- That exceeds the 8 s of a call, which at first got 503 at every repeat. `LargeReleases` now keeps the last decision.
- A worker plans only applied content. A pending write can be abandoned, and another can take its number.
- Ranges changed the order of conflicts, which `small_requests_with_large_loads` found. Every review in the tests of `core` is now planned a second time with one range for each record.
- The plan keeps every finding, about 100 bytes for each conflicting record, outside its estimate.

## The budget

`WorkMemory` replaces `LoadAdmission`, `ReleaseQueues`, `ReleaseLimits`, the queue of large handoffs and the two locks of folds. It keeps the rule of the first:
a job that does not fit starts when no other is running. A strict limit would deadlock, because holders wait for further loads and for entries.

- **A deadlock remained.** Only the head of each kind's queue was considered, and it waited for a younger holder whose next job was behind it. `catch_up_of_large_releases` hung once.
- A leader logs the operations of a release only up to 64 KiB, instead of 4 MiB. Decided releases then need no queue of their own.
- To make the sum 85%, idempotency keys went from 20% of the heap to 7.8%, reused arrays from 6.3 to 3.1%, and snapshots from 8.3 to 6.3%. The grants that a storm uses are unchanged.
- **Not moved.** `PageMemory`, the requests' `Admission` and `CheckpointBacklog` already reserve from their grants, and have rules for stalled readers and full disks that jobs do not need.
  Jobs of about 1 MiB reserve nothing, because the number of threads bounds them. Connections have no grant.
- **Limit.** An oversized job relies on the collector's reserve and on unused grants. No case fills every grant of the smallest heap and then exports the largest patient.

### The export during a fold

A load's estimate now includes the held writes twice, as the row and as the ledger, so the three jobs run one at a time. The row is no longer copied before it is decoded, and a JSON export
keeps no dependencies. The estimate is too high for held photos, which are in pages. Their loads then run alone, which costs concurrency but little time.

## The storm

Shift change at scale 0.02, with TLS, on three servers of one core and 2 GiB. Other programs used the machine.

| Commit | Catch-up p99 of each run |
| --- | --- |
| `6d2a51cf`, before `WorkMemory` | 1.84 and 2.09 s |
| `5d8e4813`, with it | 1.81, 3.35 and 2.04 s |

In the run of 3.35 s, the kernel and other programs took 0.4 to 0.9 of the servers' three cores during the storm. These runs show no slowdown, but could not show a small one.
