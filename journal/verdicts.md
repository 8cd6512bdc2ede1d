# Verdicts on the faults and limits that 0.3.0 knew

A model listed 73 of them from this journal and the manual, as J1 to J73. The developers (models) wrote the verdicts, and an independent reviewer (a model) checked them. A code such as D2 names a promise in
the list of 0.3.0's promises, and the text in quotation marks is from that list or from the manual.

## Lost data

- **J1, a move between a tablet's teams erases replay copies.** Fixed: [bug-move-erases-replay-copy.md](bug-move-erases-replay-copy.md). The tests are the fixture `move-between-own-teams` in both clients, and the case `move-erases-replay-copy`.
- **J2, `wipe` deletes a write that a restore has lost.** Fixed: [bug-wipe-erases-replay-copy.md](bug-wipe-erases-replay-copy.md), with the fixtures `wipe-of-retained-write` and `wipe-after-restore`. A restore in the up to 10 s between the last sync and the wipe can still lose the write if no response shows it. No check can exclude that, because the restore can as well follow the wipe, and the write is then "neither archived nor still on a tablet" (R7).
- **J3, a removal after an undeclared restore erases replay copies.** Fixed: [bug-move-erases-replay-copy.md](bug-move-erases-replay-copy.md), with the fixture `removal-after-undeclared-restore`. A revoked device still lost such a write, which [bug-revoked-device-loses-replay.md](bug-revoked-device-loses-replay.md) fixes, with the fixture `revoked-device-replays-lost-write` and the case `revoked-device-loses-replay`.
- **J4, a resync without a token erases replay copies.** Fixed: [bug-tokenless-resync-erases-replay-copy.md](bug-tokenless-resync-erases-replay-copy.md), with the fixture `resync-without-states` and the case `tokenless-resync-erases-replay-copy`. Without a token, such a write still expires after 72 hours.
- **J5, a restore loses writes that are neither archived nor on a tablet.** Impossible: a write that is in no archive, on no remaining disk and on no tablet exists nowhere. It is also outside B2, which covers "the crash of any minority of nodes", and R7 states it. A write whose release or discard was lost returns as held, because the restored state cannot tell that from an undecided one.
- **J6, loss of a majority of a partition's disks.** Outside the promises for the lost writes: D2 covers "the loss, corruption or rollback of a minority of each partition's disks". The silent continuation is Fixed in part ([bug-majority-loss-breaks-revokes.md](bug-majority-loss-breaks-revokes.md), `LostHistoryTest`): another partition, a cursor or a backup that has seen a lost entry closes the cluster. While that other partition is unreachable, a partition with a majority of empty or copied disks does not serve, and no revoke of a membership or device is acknowledged without effect. Open for snapshots of block devices, which equal the disks of an ordinary restart (expected failure `LostHistoryTest.blockSnapshotIsNotYetDetectedWhileThePeerIsUnreachable`). A loss that nobody else has seen cannot be detected, because the remaining disks equal those of a history without those writes.
- **J7, a browser evicts its store.** Impossible: an eviction deletes all storage of the origin, and only the browser can grant `persist()`, which the store requests. A closed page has no other place for a write, which is not yet acknowledged (B1). An open client stores its writes again: [bug-deleted-database-loses-queue.md](bug-deleted-database-loses-queue.md).
- **J8, the controller loses changes.** Outside the promises: D2 covers only a minority of a group's disks, and this needs the rollback of a majority of the controller's. Nodes exit instead of answering wrongly. If the operator accepts the loss, a valid cursor of a lost team now closes the cluster instead of erasing the tablet's copy (`RestoreApiTest.cursorOfLostTeamClosesTheCluster`).

## Leaks and wrong answers

- **J9, an undeclared restore serves purged data.** Fixed in part ([bug-undeclared-restore-serves-purged-data.md](bug-undeclared-restore-serves-purged-data.md), `RestoreApiTest`, `LostHistoryTest`, case `undeclared_restore_serves_purged_data`): files that were copied into a new directory or in place close the cluster before any tablet is served, and so does any signed lost cursor. Open for snapshots of block devices, until a tablet or backup that saw the lost history calls (expected failure `undetected_restore_serves_purged_data`). Such snapshots equal the disks after a power loss, so a fix needs state outside them or gives up D6, a promise of the manual.
- **J10, a frozen node's kernel completes a page.** Fixed for a frozen node process ([bug-frozen-node-completes-page.md](bug-frozen-node-completes-page.md); case `frozen_node_completes_page`, `LeaseWatchdogTest`): a watchdog process resets each socket with unacknowledged record data when its lease ends, and I10 no longer exempts paused nodes. If the watchdog is frozen too, as in a paused container, it is fixed for both client libraries (case `clients_refuse_page_of_frozen_node`), and open for other HTTP clients (expected failure `frozen_container_completes_page`).
- **J11, resumed memory snapshots.** Fixed ([bug-resumed-memory-hides-lost-cursors.md](bug-resumed-memory-hides-lost-cursors.md), `CursorRulesTest`, `ExportTest`, `RestoreApiTest`): a fingerprint of the log exposes a lost cursor, review or export cursor, whatever the clock.
- **J12, a restore undoes later purges and revokes.** Impossible: a call that completed after the copy or the backup's last heartbeat is in no restored byte, so a history with it and one without it restore to the same cluster. R6 promises only that "no purge or revocation in the backup is undone". The cluster stays closed until the operator opens it, though nothing checks that the calls were repeated, and `backup audit` lists the archived ones.
- **J13, other gaps of the fence.** Fixed for a freeze between the lease check and the system call, and for a frozen node on a slow link (the same journal file; `LeaseWatchdogTest`). Impossible for the sender with a packet in the network, a proxy that has acknowledged the page, a machine suspended with both clocks, or unbounded clock rates: the cluster cannot tell those runs from one with a dead reader or holder, in which it must acknowledge (the arguments are in that file). Both client libraries now confirm a page that arrives after its lease (`LatePageTest`, `late-pages.test.js`, `clients_refuse_page_of_frozen_node`), which covers suspended machines and limits the delay of a network or proxy to one lease. Other HTTP clients stay exposed: `frozen_container_completes_page` shows its kind; clock rates and proxies have no case.
- **J14, `erased` beside an old disk.** Fixed: [bug-old-disk-status.md](bug-old-disk-status.md), [bug-old-disk-at-failover.md](bug-old-disk-at-failover.md) and [bug-old-disk-during-later-sweep.md](bug-old-disk-during-later-sweep.md), each with its test in `ErasureTest`. I11 now checks old disks once the faults have ended. The rest is impossible: before a node with an old disk has answered a check, the cluster's state is the same as with a current disk.
- **J15, stores of moved replicas on a node without its log.** Fixed: [bug-orphaned-store.md](bug-orphaned-store.md) and `RecoveryTest.nodeThatHasLostItsLogDeletesTheStoresOfMovedReplicas`.
- **J16, a diverged replica.** Outside the promises. They "assume that nodes fail by stopping, pausing, losing messages, or losing or damaging their disks", and checksums find damage, so replicas with one log differ only through a defect; the text of D12 in docs/operations/upgrading.md says "Field values are not part of it". The simulation compares every replica's values with its model, and now also the directories, held totals and export offsets, and found no such defect ([review-of-checks.md](review-of-checks.md)). The digest is unchanged.
- **J17, a follower that contradicts its leader.** Outside the promises: it needs the loss of a majority of a partition's disks, and D2 covers "a minority of each partition's disks". Entries that this check misses are now detected if another partition, a cursor or a backup has seen them ([bug-majority-loss-breaks-revokes.md](bug-majority-loss-breaks-revokes.md)). That is Open for snapshots of block devices while the other partition is unreachable, with the expected failure of J6.
- **J18, `backupsExpireAt` while snapshots fail.** Fixed: [bug-backup-expiry-too-early.md](bug-backup-expiry-too-early.md), which names its tests.
- **J19, two targets with one path.** Fixed for the reports: [bug-backup-expiry-too-early.md](bug-backup-expiry-too-early.md). A report of 0.3.0 has no ID, so the first upgraded run at its path takes it for its own and drops its overdue backups. No fix can tell whose it is; the other machine corrects that with its first report. `RestoreTest.keepsTheReportsOfTwoTargetsWithOnePathApart` was weakened to accept that. The lag metric is outside the promises: it "shows what a restore would lack", and a restore can use the most recent target.
- **J20, `pendingDevices` omits a store after a restore.** Impossible: the store's only record was in the lost history, so the restored cluster equals one that this store never pulled. Its first pull lists it again and resyncs it. Known stores are now listed for a patient whose admission was lost ([bug-pending-devices-of-lost-patient.md](bug-pending-devices-of-lost-patient.md)).
- **J21, a removal on a full disk before a power loss.** Impossible: Node.js and browsers with the origin private file system sync their marker, Expo syncs its rollback journal, and WebKitGTK hides all teams after any unclean end. What remains is an Expo or WebKitGTK session on a disk that accepts no synced change from its start. After a power loss, that disk can equal one on which the session never ran, and such a store must show its patients offline (K1). The session confirms nothing, so `pendingDevices` stays right ([typescript-client.md](typescript-client.md), "The removal marker").
- **J22, a clock that is set back while the client is closed.** Fixed while the machine stays on, in Java on Linux and Android and in Node.js: [bug-clock-set-back-over-unseen-time.md](bug-clock-set-back-over-unseen-time.md), with `OfflineDurationTest` and `hiding.test.js`. Open across a reboot and on platforms without an uptime, if the clock is set back only over the unseen time. That file has the proof that no client can detect it, and the expected failure is the case `clock-set-back-over-closed-time`.
- **J23, a held-write listing misses a moving patient.** Fixed: [bug-held-listing-misses-moved-patient.md](bug-held-listing-misses-moved-patient.md). Counts are outside the promises: A12, "Following `next` until `null` returns the complete listing", covers no count.
- **J24, another change is mistaken for a lost write.** Fixed: [bug-reissued-version-hides-lost-write.md](bug-reissued-version-hides-lost-write.md), with the fixtures `version-of-other-device` and `state-lacks-applied-write`, and the case `reissued-version-hides-lost-write`.
- **J25, purged text on tablets.** Outside the promises: "Browsers never confirm erasure" (the manual's limit of B9), and "A queued write outlives restarts, lost access, and request, token, proxy and storage errors" (K2). A page cannot make IndexedDB erase its files. Each sync asks whether the text of a queued or rejected write was purged, and erases it if so (fixtures `write-to-purged-data` and `purge-of-answered-writes`). Until then `pendingDevices` truthfully lists the store (E9, K10).
- **J26, files that erasure does not reach.** Outside the promises. E2 is "no file of any node contains the data", and E3 ends that for a node that "is removed"; no process can reach a disk that has left the cluster, a directory that an operator has moved aside, or a target without its `backup run`. R5 gives backups their own report. The hash of an import holds no value.
- **J27, needless holds after a restore.** Outside the promises: "A restore can lose acknowledged writes, or return them as held" (the manual's limit of B2 and B11). In the cases that docs/operations/restore-disks.md lists, the cluster no longer has the changes that would prove a base, and applying the write could overwrite an unseen value (W7). The held write is durable and can be released. This is from reading; no new run reproduced it.
- **J28, other needless holds.** Outside the promises: each trigger holds a write durably, and none loses or reverts one. "A forgotten UUIDv7 key is held as `key_expired`" (W3), and "An edit replaces only values its form showed" (K4) requires the hold when the server or a restarted Java client cannot tell what the form showed. The manual of 0.3.0 states all four triggers. This is from reading; no new run reproduced them.
- **J29, imprecise device reports.** Outside the promises. E9 is "`pendingDevices` lists every store that has not confirmed the removal", so a needless entry is the cautious answer. The warning for an unknown device says that it has never pulled, which is true of one that has only pushed. The rows that 0.1.0 deleted cannot be recovered.
- **J30, a patient that moves during the export's snapshot.** Outside the promises. X1 and X2 cover changes and sequences, and docs/reference/export.md gives the call that completes a snapshot, which `epochsync export` and `backup run` make. E10 promises "a permanent audit event", and no order between partitions. The order after a clock correction is fixed (T114).

## Crashes and hangs

- **J31, a corrupt replica with the longest log.** Fixed: [bug-corrupt-longest-log.md](bug-corrupt-longest-log.md) and `DiskFaultTest.damagedReplicaWithTheLongestLogIsRebuiltAfterItsPeersHaveRestarted`.
- **J32, two of three replicas down together.** Impossible without breaking D2. A starting replica that hears only one peer cannot tell this outage from one in which its own disk was rolled back after it committed a write with the silent replica; resuming would lose that write. D6 is "Service resumes by itself when the majority returns, subject to the restart guard", and B11 lets writes be refused.
- **J33, pushes exceed their memory grant.** Fixed in its tests, and not confirmed on its workload: `LoadAdmission` bounds what running operations have loaded ([bug-concurrent-ledger-loads.md](bug-concurrent-ledger-loads.md); `LoadAdmissionTest`, `cases/memory/small_requests_with_large_loads`). `steady-state.yaml` was not run again, so its full collections were not measured.
- **J34, a full follower.** Fixed: new data stops before the entries that a full follower misses exceed its space ([bug-full-follower.md](bug-full-follower.md); `cases/operations/full_follower_with_large_backlog`). Impossible for a follower that lacks the space for entries which committed while it was down.
- **J35, unlimited discarded writes.** Fixed: held and discarded writes have a common limit, and large ones are in pages that folds do not copy ([bug-unlimited-discarded-writes.md](bug-unlimited-discarded-writes.md); `HeldPageTest`). A load still decodes the keys of all of them, within the limit of J33.
- **J36, exceeded memory bounds.** Three bounds are fixed, and two are unchanged: idempotency keys are limited by the heap ([bug-idempotency-keys-fill-heap.md](bug-idempotency-keys-fill-heap.md); `CallKeyLimitTest`), and the messages of writes and imports are charged and leave memory with a checkpoint ([bug-shared-patient-crash-loop.md](bug-shared-patient-crash-loop.md); `LargeMessageTest`). A handoff still holds one whole patient and runs alone, as the manual says, which passes at the smallest heap (`cases/memory/reassign_with_held_writes`). Page boundaries remain outside the pool, also as documented.
- **J37, large operations block the state thread.** Outside the promises: no promise bounds the delay of an unrelated write below L10, "A push has 19 s", and docs/reference/performance.md reports the missed 250 ms as a measurement. The slowest unrelated write of all 29 shapes took 1.6 s on an overloaded machine.
- **J38, a purge stays `fenced`.** Outside the promises: E3 says "A down node keeps it `fenced`, and is in `pendingReplicas`, until it returns or is removed", which E2 requires. docs/operations/upgrading.md says the same of a stopped replica, and docs/internals/resources.md that a sweep waits for space. No promise bounds the duration of a sweep.
- **J39, writes during a handoff, and suspensions during an outage.** Outside the promises: B11 says that "writes may be refused, but writes are never accepted and then lost", and docs/internals/protocol.md that a patient in a handoff "takes no writes". docs/operations/lost-tablet.md says that `device revoke-all` and `user suspend` "need every partition, and fail with 503 while one has no majority".
- **J40, the review of a large patient.** Fixed: `cases/memory/release_of_largest_group` ([memory-budget.md](memory-budget.md)). A patient of any size can be read ([bug-review-of-large-patient.md](bug-review-of-large-patient.md)).
- **J41, the CLI on half-open connections.** Outside the promises, and not reproduced with the real commands: `export --follow` and `admin import` continued after a power loss that left 66 and 4 half-open connections ([review-of-checks.md](review-of-checks.md)). The mock's 30 s are a delay within the default timeout of 60 s, and O2 is "every `admin` command can be repeated".
- **J42, silent failures and stalled readers.** Outside the promises: each item is a delay, and no change is lost, skipped or leaked. The brief says "During a partition, catch-up may lag and writes may be refused." K15's 13 s are those of the watch, and docs/reference/api.md says "A stream that follows starts none"; it moves after its timeout of 20 s. The delay by distant stalled readers was not measured.
- **J43, `backup run` stops or stalls.** Fixed for the stall: [bug-resumed-backup-stalls.md](bug-resumed-backup-stalls.md). The exit is outside the promises: R2 is "`backup run` and `restore` continue after a kill", and a run that cannot write must fail.
- **J44, crashes of the JVM.** Outside the promises: `bin/server-jvm.options` selects G1, and no promise covers another collector or an emulator; D1 covers the crash of all nodes. One run under generational Shenandoah at scale 0.02 did not crash, so the cause stays unknown.

## Security

- **J45, a suspended administrator's cluster calls.** Fixed: [bug-suspended-during-failover.md](bug-suspended-during-failover.md) and [bug-restored-suspension-not-shared.md](bug-restored-suspension-not-shared.md). The rest is impossible: a node that reaches no replica with the suspension has the same state as the survivor of a real loss, which an operator must be able to repair.
- **J46, a delayed call undoes a revoke.** Impossible without a key, an expiry or a version: a delayed grant has the same bytes as a new one. The early removal of keys above 50,000 in a partition, 5,000 results of a target or 256 cluster calls is fixed: [bug-unexpired-key-dropped.md](bug-unexpired-key-dropped.md).
- **J47, a chosen device claim.** Outside the promises. A7 accepts what the identity provider signs, so a claim that the user chooses has the same bytes as a true one. `user suspend` ends that user's access on every device.
- **J48, any certificate of the authority is a node.** Outside the promises. A9 is "Peers need a certificate of the cluster's authority and the same cluster ID", and docs/reference/guarantees.md excludes "a malicious node".
- **J49, reviewers' tokens and withdrawn keys.** Fixed for reviewers' tokens, which read a team's charts after the revoke of the membership (B8): [bug-review-token-outlives-revoke.md](bug-review-token-outlives-revoke.md). Withdrawn keys are outside the promises: A8 refuses a key "after the next fetch"; a fetch that never ended is [fixed](bug-jwks-slow-response.md).
- **J50, data without a token, and unaudited reads.** Outside the promises. F7 is "With an expired token or none, a valid cursor obtains only removals", O15 keeps IDs out of the metrics, and E10 audits changes. No promise covers reads, signatures or encryption at rest.
- **J51, quotas for each node.** Outside the promises. L6 and L7 name limits for each device, which docs/internals/resources.md counts on each node. None covers a flood of connections.
- **J52, Expo and operating system backups.** Outside the promises: "IDs, keys, `reference`, backups, exported data, disk copies, free blocks and memory outlive a purge" (the manual's limit of B9). Expo has no call that sets or reads a backup exclusion. The store requires `noBackupDirectory`, and refuses the document and cache directories.

## Other promises

- **J53, a repeat without its original outcome.** Outside the promises. W3 is "A forgotten UUIDv7 key is held as `key_expired`; a new write with increasing timestamps never is". The server never applies that repeat, so B3 holds; a copy is a new write of the reviewer. E1 requires the answer `purged`.
- **J54 to J56, speed and resources.** Missed speed targets, among them that of the storm (B15), which this release does not work on.
- **J57, limits of upgrades.** Fixed for backups: `ReleasedDataIT.backupOfAReleaseIsRestored`. The writes that old releases deleted cannot be recovered, and old clients that confirm nothing stay listed, as E9 requires. O11 promises no rolling upgrade: "beside an older peer, a node exits 1 unchanged".

## Weakened checks and unexplained failures

- **J58, one unexplained `fence` event.** The check is fixed, and the event stays unexplained ([bug-fence-check-tolerance.md](bug-fence-check-tolerance.md); `ArrivalTrackerTest`, `PullPromiseTest`, `FaultHistoryIT`). The recorder timed a page when it read it, not when its kernel received it. That history has no arrival times, so this one event cannot be judged again; events of its kind were reproduced by stalling only the recorder. The check now uses the kernel's count of received bytes, without a tolerance.
- **J59, twelve unexplained `fence` events.** The check is fixed, and the events stay unexplained (the same file and tests). On a cluster without faults, stalls of the recorder gave 3 `fence` events under run 1's rule, and none under the exact check. The 250 ms, the 2 s of `FaultHistoryIT`, the excuse for stalls and the exemption of throttled readers are gone. The original twelve events cannot be judged again.
- **J60, no real-process test of the fence's wait or the handoff barrier.** Fixed (the same file). On real processes, the case `revoke_waits_for_fence` fails with `no-fence-wait.patch`, and `new_home_waits_for_barrier` fails with `no-handoff-barrier.patch`; both were seen to fail, and pass without the patches. The random history still does not find the missing wait (one run, 0 events).
- **J61, seed 301426.** Fixed in the server by [bug-corrupt-longest-log.md](bug-corrupt-longest-log.md). The change of the simulated store was right, because RocksDB never shows a process a row that a power loss can drop ([review-of-checks.md](review-of-checks.md)).
- **J62, the relaxed fault schedule.** The schedule in CI is unchanged. One run by hand had the strict one: a history with the 11 s schedule of run 1 and 10 disk faults, none skipped, had 0 violations on three local processes ([review-of-checks.md](review-of-checks.md)). `FaultHistoryIT` still waits for recovery between its faults.
- **J63, a machine that stayed unreachable.** Outside the promises: B11 is "During a partition, catch-up may lag and writes may be refused", and that run's histories had no violation. It needs the tunnels between virtual machines, so no attempt was possible, and the cause stays unproven.
- **J64, pulls after a power loss.** Fixed in the load generator (`ConnectionPoolTest.retryAfterPowerLossUsesNewConnection`), and now confirmed on real processes: after a power loss of all nodes in the verify phase, with 711 half-open connections, the phase ended 18 s after the nodes were ready, with 0 violations.
- **J65, a failure of `SuspensionIT`.** Outside the promises, and not reproduced in 8 more clusters, where 2 to 9 of the 12 users got 503. A 503 during an outage grants a suspended user nothing, so F9, "A suspension ends all memberships and `admin` and `review` scopes", held. The present test is stricter, because it requires each user's exact status.
- **J66, an exit of `epochsync dev`.** Outside the promises as far as is known: no promise covers the choice of a free port by `--base-port=0`, which is the only cause that was found, and is fixed. It did not recur in 72 seeds of the write test, which prints the command's standard error. The cause stays unproven.
- **J67, untested erasure steps.** Fixed: `ErasureTest` has a test that fails without each of the three steps. The simulation's scan joins the chunks of handoffs, and the write test's reads zstd frames ([review-of-checks.md](review-of-checks.md)).
- **J68, relaxed checks of the simulation.** Fixed where it was needless: "no write is applied after its rejection" covers releases again. The other four relaxations accept no broken promise; [review-of-checks.md](review-of-checks.md) has the arguments.
- **J69, the write test's relaxed oracle.** Fixed: the oracle no longer excuses a text that is lost in an undeclared restore or after any access change, and a pull must hide a tablet's own purged text unless no page can name the purge. Filling an empty field replaces no value ([review-of-checks.md](review-of-checks.md)). The test still omits IndexedDB, full disks, expired keys and single-node failures.
- **J70, tests changed after timing failures.** Outside the promises: both changed tests keep their assertions, and no promise orders a bulk task and a live one at the end of a time slice ([review-of-checks.md](review-of-checks.md)).
- **J71, stalls at scale.** Outside the promises: each is a delay at a scale that needs many machines, and no run that reported had a violation. They belong with the missed speed targets of J54 to J56. No attempt was made, and the causes stay unknown.
- **J72, paths without fault coverage.** Outside the promises: it lists missing coverage, not a fault. Corruption that is first found at run time has now run twice in a checked history on real processes, with 0 violations ([review-of-checks.md](review-of-checks.md)). This review added no coverage for the other items.
- **J73, skipped tests.** Fixed: `.ci/run` fails if Maven or Node.js reports a skipped test, which covers the two tests that need root. `GatedChannelTest` runs its case with TLS too.
