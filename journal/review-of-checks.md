# Review of the relaxed checks, for 0.4.0

An independent reviewer (a model), who wrote none of these checks, asked of each: can it pass while a promise is broken?

## The simulation

| Relaxation | Verdict | Change |
| --- | --- | --- |
| I11 exempted a node for good after an old disk, or after a request to remove it. | **Too wide.** It hid data that stayed on a node which was a member again. | An old disk is exempt only for earlier purges, and only while faults run. Then every purge is checked on every node. Reading the sweep for this found [a bug](bug-old-disk-during-later-sweep.md). |
| I11 counted an old disk only from a purge's acknowledgement. | **Too narrow.** In seed 1711 a purge was erased 3 s before its delayed acknowledgement, and a node got an old disk in between and stayed stopped. | An old disk on which no process has run is exempt too, while faults run. |
| I11 could not read a value that a handoff's chunks split. | **A gap.** | It joins the pieces that are on a node's disk. The check that live values are found uses the same search, instead of an exemption, and needed it 7 times in 60 seeds. |
| "No write is applied after its rejection" covered only pushes. | **Needless** since a partly purged write is no longer rejected. | It covers releases again. |
| The drill let a tablet erase its writes when a patient left any one of its teams. | **Accepted a loss** (J1). | Only the loss of the patient in all teams is exempt. |
| The simulated store makes the rows of a copied disk durable when it opens (seed 301426). | Right. RocksDB runs without its own log, so a process never reads a row that a power loss can drop. | None. The real outage is [fixed](bug-corrupt-longest-log.md). |
| I3 permits an absent patient if over 7 days pass during the sync. | Right. The client must hide such a team. A visible patient must still be current. | None |
| I8 permits a patient that is shown only as a queued admission. | Right. The view must equal the tablet's own queued text, and must never have had a copy. | None |
| The conflicts of a refused release are not compared while a purge may have emptied one of its writes. | Right. A refusal changes nothing, and a release that applies is checked exactly. | None |
| The conflict model copies three choices from the server. | Right. None lets a write replace an unseen value, which the write test checks without those rules. | None |

With these changes, 758 of 760 seeds and all of 100 drills passed.

**Seed 1049 failed I3, and the check was wrong.** A following client finished a sync. At the same instant, but before the check ran, its stream removed the
newer copy of a shared patient, which [hides the patient](bug-older-copy-of-shared-patient.md) until the other copy is as new. I3 now permits an absent patient only after a removal
that a following client made after the sync's end. The order of the client's notifications shows that. Comparing with the completion of the sync's future was rejected:
it comes one task later, and fails this seed.

**Seed 3354 failed I6, and the check was right.** A replay sent a dependency without a version, after both keys had expired. The model was first relaxed to accept that,
which hid [a bug](bug-clock-decides-key-expiry.md): the client had no reason to replay. The relaxation is undone, and the seed passes with the fix.

The digest that replicas compare omits the directory, the held totals, the export's offset and field values. The simulation already compared every replica's
values with the model, and now compares the other three at the end of a seed. They never differed. Adding them to the digest was rejected: it prevents no known
wrong answer, and one input that depends on a checkpoint would stop healthy replicas.

All 26 deliberate bugs were found, the last at seed 164, on the commit before these changes. No patch needed a repair.

## Three erasure steps

| Removed step | Test in `ErasureTest` that failed |
| --- | --- |
| The second poll | `reportCountsOnlyIfTheNextPollFindsItsGeneration`. It scripts one node's generations, so it checks the rule and not the race. |
| The cancellation of snapshots | `snapshotFromBeforeAPurgeSendsNoDataAfterTheSweep` |
| The compaction of the directory's store | `sweepErasesAnImportFromTheStoreOfItsDirectory` |

## The write test

| Relaxation | Verdict | Change |
| --- | --- | --- |
| Any text could be lost in an undeclared restore, or after any access change in its seed. | **Accepted losses** (J1, J3, J4). | Only a write whose tablet connected without access to its patient before the restore is exempt. |
| A pull did not have to hide any of the tablet's own text in a purged record. | **Too wide.** | It must, unless the text was saved after the purge, or the pull can send a state, which names no purge. |
| The search of files did not decompress them. | **A gap.** Its values also had digits, which a block stores apart. | It reads zstd frames, and must find every value of the charts in the nodes' files. |
| A wipe could erase a write that a restore had lost. | [Restored earlier](bug-wipe-erases-replay-copy.md), except with `force`. | None |
| A write may fill a field that is empty, but was not empty on the screen. | Right. It replaces no value, and an unseen write that emptied the field is still a violation. | None |

The seeds 1 to 72 passed with these changes. The test still has no IndexedDB, full disk, expired key or failure of a single node.

## Other changed tests

| Test | Verdict |
| --- | --- |
| `ErasureTest.nodeThatGainsAReplicaAfterItsReportErasesAgain` suspends jobs instead of slowing them. | As strict. It still requires that the new replica receives the purged data. |
| `NettyEventLoopTest` submits from a timer. | As strict for the order of the two queues. A bulk task at the end of a time slice is intended, and breaks no promise. |
| `ErasureHistoryTest.splitsOversizedSegmentForRecordPurge` has 70 notes instead of 30. | As strict for the new threshold of 12 MiB, with the same assertions. No test bounds the heap for a segment just below it. |
| `RestoreTest.keepsTheReportsOfTwoTargetsWithOnePathApart` gives the report of 0.3.0 a backup that never expires. | **Less strict.** Another machine's report at the same path now drops an overdue backup of that report, so `backupsExpireAt` can be null too early until its own `backup run` reports again. The old input cannot be restored without [the opposite bug](bug-restored-report-of-old-release.md): a report without a target ID is the same in both cases. Reports with an ID keep overdue backups, which the test still checks. [A later fix](bug-restored-report-of-old-release.md) restored the old input. |

## Tests that a second review found weaker

| Test | Weakness | Change |
| --- | --- | --- |
| I3 | Any removal at the instant of the check excused an absent patient, also one in the sync's last page. | The removal must follow the sync's end. |
| `form-of-admission-rejected-after-restore`, `form-of-moved-admission` | The cluster closed itself, and the admission was replayed before the note. Without the fix, the first passed with all clients, and the second with Node.js. | A new scenario pushes the note while the cluster is open, and fails without the fix with each client. Both cases assert the later closure, and `revoked-device-loses-replay` asserts that there is none. |
| `majority_loss_breaks_revokes` | No tablet called the closed cluster. | Every node must refuse a list of teams, pulls and a push, and name the closure. |
| `GatedChannelTest.pageWhoseTailCrossesTheReceiveWindowContinuesWhenItOpens` | Steps of 256 bytes could miss the tail of 64 bytes. | A bisection finds the window, and exactly the tail must wait. With a busy loop in `SocketWriter`, it fails with and without TLS. |

## Skipped tests

`GatedChannelTest` skipped one case with TLS, and now runs it. Two tests need root to mount a file system. `.ci/run` fails if Maven or Node.js reports a skipped test.
No JavaScript test and no case has a skip.

## Attempts on real processes

Each ran on one machine with 4 cores, in its own network namespace. For a power loss, the loopback interface went down, the nodes were killed and their sockets destroyed,
so that clients kept half-open connections. That keeps unsynced writes.

| Entry | Attempt | Result |
| --- | --- | --- |
| J64 | A power loss of all nodes at the start of the benchmark's verify phase, with 711 half-open connections | The phase ended 18 s after the nodes were ready, with 0 violations in 2.9 million changes. |
| J41 | The same during `export --follow` (66 connections) and `admin import` (4) | Both continued. The export printed 2 retries, and had a new patient as soon as its import returned. The import created all 15,000 patients. |
| J62, J72 | A history with a fault every 11 s, as in run 1, and none skipped: 4 kills, 4 pauses, and twice each a kill of all nodes and a wiped, rolled-back, full, corrupt-table and corrupt-log disk. The disk faults hit one of 3 nodes. | 0 violations with 15,607 applied writes. Both corrupt tables were found at run time, so the node exited as documented, and was restarted. A first run had no restart after those exits: `recovery` failed, because a purge waits for that node, and nothing else did. |
| J65 | 8 new clusters, each with 12 concurrent calls of suspended users after a kill, as in the first `SuspensionIT` | 2 to 9 users got 503, never all. |
| J44 | A benchmark with its import on three nodes under generational Shenandoah, at scale 0.02 | No crash, and 0 violations in 13.5 million changes. The crash was at full size. |

## Cases that expected service after an undeclared restore

Testers wrote `server-restore`, `restore-base-version`, `reissued-version-hides-lost-write` and `restore_after_cursor_key_rotation` before a cluster
[closed itself](bug-undeclared-restore-serves-purged-data.md) after a restore, so they got 503. Their versions in `cases/` restore the disks as snapshots of block devices,
make the new history's writes while the cluster is still open, and open it again after a lost cursor has closed it. Every original assertion remains. An independent tester (a model) checked that, and found three weaker points, which are corrected:
a second closure passed, and two scenarios could run after a closure instead of on an undetected restore.
