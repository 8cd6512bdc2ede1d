# Marking cycles

## Problem

At full size, the collector took 53 of the storm's 598 CPU-seconds, half of it marking. [heap.md](heap.md) has the earlier work on pauses.
Only [the directory's entries](#flat-directory-entries) have been changed. The runs below have scale 0.03, 36 hours of backlog, heaps of 950 MiB and one core for each server, and ran once each.

## What starts a cycle

G1's adaptive threshold is 75% of the heap, less the young generation and the promotion that it predicts during marking. After loading it had fallen to between
313 and 420 MB, and the old generation holds about 365 MB after a cycle. Almost any promotion then starts a cycle that frees little. About half of the cycles name
a humongous allocation as their cause, but that is only the first check after the threshold was passed.

## What is marked

A full collection during the wave left 2.84 million objects with 235 MB, for 95,000 copies of patients.

| Objects | Thousands |
| --- | --- |
| Strings and byte arrays, mostly IDs | 695 |
| The directory: `DirectoryEntry`, `PatientEntry`, `Target`, and the last operation's `Operation`, `AccessOutcome` and `AccessResult` | 604 |
| Rosters: `PatientCopy`, `PatientContent`, `Admission` and `AdmissionValue` | 381 |
| `Assignment` and immutable lists | 353 |
| Indexes: `WriteView`, `PatientIndex`, `LongArray` and `int[]` | 242 |

No class has more than an eighth. The decoded pages of the directory and the rosters, with their IDs, are about 70%, so flat bytes would need pages that stay encoded
until an entry is used. Flattening one class, such as the last operation with its 11%, would save about 0.5% of a storm.

## Options

| Threshold | Heap at the starts of the last cycles, MB | Highest use, MB | Full collections or evacuation failures |
| --- | --- | --- | --- |
| Adaptive, six nodes | 313 to 560 | 748 to 882 | None |
| `-XX:-G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=62`, three nodes of a later build | 592 to 607 | 830 to 876 | None |

The fixed threshold leaves a quarter of the heap between cycles, which is more than a storm promotes. It is not the default, because an import overshot it by up to 15% of the heap
with about one core for each server. A server with four cores promotes faster and has the same single marking thread, so its import may end in full collections.

A run with the full load for each server decided against it. Three servers with 4 cores and heaps of 6 GiB each had another threshold, through one import, backlog and storm at scale 0.25:

| Threshold | Cycles | Highest use, MB | Full collections | A cycle starts in the storm |
| --- | --- | --- | --- | --- |
| Adaptive | 35 | 5,532 | None | At 8 s |
| 60% | 27 | 5,492 | None | At 11 s |
| 68% | 18 | 6,135 | One of 1.2 s, in the import | No |

About 2 GB are live, and a storm promotes 0.8 GB. A threshold that avoids the storm's cycle is too high for the import, so the storm must promote less instead.

## Flat directory entries

A directory entry is now one array, with its key and its stored row, from the end of the task that used it. A lookup decodes only that entry, and an entry above 2 KiB stays decoded.
Copies share their assignment, and have no separate admission. These are class histograms of one node at scale 0.03, a minute after a restart, with 94,250 copies:

| | Before | After |
| --- | --- | --- |
| Objects | 2,764,000 | 1,893,000 |
| Bytes, MB | 209 | 198 |
| Indexes among them, with four objects each | 59,439 | 89,735 |
| Charged to `rosters`, MB | 65 | 52 |

A loaded admission has since begun to share its patient's ID, which should remove 188,000 more. The time of a cycle was not measured, and a storm still promotes enough to start one.
Admissions stay decoded, because every pull reads the newest of them.

## Allocation

In a storm's allocation profile, the largest site had 10%: `IntList.reserve`, in the builds of blocks. Folds of journals had 24% in all, and no other site more than 6%.
