# The deterministic simulation

## Problem

The promises fail only in rare interleavings: a revoke against a page in a send queue, a vote from a restored disk, a
membership change across a partition. A fault test on real processes tries a few faults a minute and cannot repeat a
failure. The simulation runs about a minute of cluster time in 0.35 CPU-seconds, and repeats it exactly.

## Decisions

**Threads become events.** A node has one state thread, so the simulation replaces the event loop and nothing finer.
A background job runs at one random instant and its continuation at a later one. Data races between real threads are
out of reach.

**The log gives the order, and clients give the content.** A model built from acknowledgements alone has holes: a write
whose response is lost and whose record is then purged never gets a version. Proxies around each state machine
therefore report the version of each key. The checker compares that with every other replica and with each
acknowledgement, and computes states from the submitted operations without production code.

**Access is a period with two uncertain ends.** A grant or revoke takes effect between its call and its
acknowledgement. A page records the periods that it depends on when it enters the socket, so a later grant of the same
patient cannot excuse it. The price is that assignments of one patient do not overlap, except for repeats of one call.

**Deliberate bugs are source patches**, compiled ahead of the class path. Switches would put the bugs in production
code. Bytecode rewriting would survive more refactoring, but nobody could read what it changes.

**Faults are aimed at leader events.** The first injector started faults only at random times. It passed 2,500 seeds
in a row, which looked good until the deliberate bugs were tried. Two changes followed together: faults that start 30 to
1,000 µs after an election, commit or membership change, and profiles that spend a seed on few kinds of faults.

| Deliberate bug | Random times | Aimed, with profiles |
| --- | --- | --- |
| Acknowledging before fsync | 0 of 300 seeds | 4 of 600 |
| No wait for the fence | 4 of 4 | found |
| Stale lease grant | 3 of 4 | found |
| No handoff barrier | 3 of 93 | found |
| Keys left behind | not run | 5 of 8 |
| No visibility filter | not run | 5 of 6 |
| No restart guard | not run | 3 of 36 |
| M1 removed | not run | 4 of 600 |
| M2 removed | not run | found at seed 82 |

Acknowledging before fsync is hard to expose because the restart guard hides it: a follower that has lost an entry
learns of it from the leader's log. The leader's disk must be lost in the same instant.

## Bugs found

| Bug | Found by | Fix | Regression test |
| --- | --- | --- | --- |
| **A lost change in a split state.** A chunk's job could read changes from a checkpoint that were newer than the job's stamp. The next chunk, from another replica's cache, was then older than the state's version, and the client ignored the change that it lacked. | Reading the code, then a test | Images are stamped with the patient version, not the feed offset. | `ResyncTest.laterChunkIsNeverOlderThanTheFirst` |
| **A tablet never finished its sync.** A refresh of the team list during the backoff discarded the replicas of a 421, so every attempt went to the same wrong node. It needs a refresh interval no longer than the backoff, and can keep a revoked team on the tablet. | Convergence, 8 of 200 seeds | A redirect survives until it has been tried. | `RouteRedirectTest` |
| **A false `cursor_invalid`.** Key rotation waits until every node has stored the new key, but an old disk forgets it. The node served before its next heartbeat and demanded a team-wide resync. | I7, 1 of 200 seeds | A cursor with a newer key makes the node ask the controller first. | `RegressionTest.nodeWithAnOldDiskAcceptsACursorOfANewerKey` |
| **A deadlock after a restart.** A replica with a store but no log waited for a leader before it rebuilt itself. The restart guard had just stopped counting voters without a log, so its peers waited for it. | Convergence, 56 of 2,210 seeds | Such a replica joins at once and keeps its store. | `RegressionTest.clusterRestartsAfterOneNodeHasLostItsLogButNotItsStore` |
| **Purged values back in the log.** A delayed copy of an outbox delivery was committed after the sweep. The inbox ignored it, but the log kept it. | I11, 4 of 2,500 seeds | The leader drops applied fragments before it proposes a delivery. | `AccessChangeTest.delayedDeliveryEntersTheLogWithoutItsAppliedFragments` |
| **Purged values in a store after `erased`.** A truncation during the scrub removed a block from the feed. The scrub skipped it, and its row was deleted only after the files had been erased. | I11, 1 of 15,000 seeds | The scrub ends with a checkpoint. | `RegressionTest.sweepErasesABlockThatIsTruncatedDuringTheScrub` |
| **A rejected write was applied.** The directory marked a patient as purged when the purge started, so routing answered `purged`. The home had not heard of the purge, and applied a delayed copy of the same push after the device's later writes. | I5, 1 of 20,000 seeds | The marker is set when the purge finishes. A direct check of this rule was added. | `AccessChangeTest.directoryReportsAPurgeOnlyAfterTheHomeHasAppliedIt` |

No seed has lost an acknowledged write, skipped a change or sent revoked data on unpatched code.

## Wrong guesses and false alarms

- Removing M2 passed 3,600 seeds. The bug needs a log that holds its own member's removal, and the control plane
  transfers leadership before it removes a leader, so the running system cannot reach it. The patch now also lets a
  leader remove itself. With M2 in place, that alone passes 1,500 seeds.
- "The cluster does not settle" in 6% of the seeds was the harness waiting for nodes that it had removed. The first four
  I11 failures were the disks of such nodes, which erasure does not cover.
- The first check that no write is applied after its rejection failed 20 of 722 seeds. A repeat of a held write gets
  `purged` once one of its records is purged, but an administrator can still release its other operations, as
  designed. The check now covers pushes only.
- Seeds 209000 to 209999 on `7cc10598` printed nothing for 520 s on a small machine, which looked like a livelock. They pass in
  1,077 CPU-seconds. The runner had reported progress only every 5,000 seeds. It now does so every 250, and fails a seed after a timeout.
- Seed 301426 on `8ff301cb` left a partition without a leader, because a store ended before its log began. The simulator's old disk
  was a copy of a live store, whose unsynced batches a later power loss could still drop, after the restarted node had compacted its log.
  RocksDB runs without its own log, so a process finds only durable rows. The simulated store now does the same, and the seed passes.
  The outage itself is real for a corrupt store: its replica reports the longest log but cannot lead, and a restarted peer waits for that log.
  Reporting only the commit index would end the wait, but would silently lose acknowledged writes if a peer's disk is old too. The operator decides instead.
- The target was 0.2 CPU-seconds per seed. The profile is flat, with no method above 5%, so the cost stayed at 0.35.

## Checks of the tests themselves

Of the 63 cases of `FenceTest`, 40 fail without the wait for the fence, and 30 fail when the send gate neither aborts nor
rechecks pages. Each test in `RegressionTest` fails without its fix. 150 seeds gave the same trace hashes in two processes
with different thread counts and different identity hash codes.

## Overload

The work on the storm added three states that no seed was built to reach. Simulated pushes called `SyncService.push`
directly, so none waited in `admitBulkPush`. A follower postpones entries only while that queue or the queue of pages is
busy. And the simulated loop ran bulk tasks in submission order, although in production other tasks overtake them.

A real storm in each seed would multiply its cost, and smaller windows would need a production setting that only tests use.
`OverloadInjector` instead occupies a node's admission window through the public call, with a push that has a large size
and no mutations, and delays bulk tasks meanwhile. Tablets also write bursts of 16 edits, so that they send bulk pushes.

On `538bd65`, 50,000 seeds passed with 795,350 postponements, 48,113 of which ended because the leader was lost. All nine
deliberate bugs were still found, the last at seed 254. Both results held on `44b76b9`, after the order of campaigns changed.
The late continuations of read jobs were already covered by
their random durations. The time slices and the pacing of `NettyEventLoop` are still not simulated.

A review of the same changes, by someone who did not write them, found one bug that no check can see. An index that was
loaded in the background for a copy that was evicted meanwhile entered the partition's arena, and nothing released it.
Before the arena, the collector had freed it. `PatientCopyTest` covers the fix.

## Independent check of a changed test

`ErasureTest.nodeThatGainsAReplicaAfterItsReportErasesAgain` held back three nodes with maintenance jobs of up to 30 s.
It began to time out, and was changed to suspend those jobs. Both versions ran on the same code with seeds 1 to 40.
The test itself uses seed 1.

| Code | Old test | New test |
| --- | --- | --- |
| Unchanged | 3 timeouts, seed 1 included | No failure |
| Unchanged, and no job of 30 s draws the simulator's slow factor of 30 | No failure | |
| `NodeEraser.invalidatePartition` does nothing | 19 find the purged value; the same 3 time out | 23 find it, seed 1 included |

The old test was wrong: a job that had drawn the slow factor kept its duration after the test had made the nodes fast
again. The new test is as strict.

## The write rules

The old checker accepted any conflict hold of a mutation that asked for one, and any rejection after any purge of a record
that the mutation named. Every mutation wrote the chart and every value was unique, so equal values and fully purged
mutations never occurred. Keys never expired. The model now keeps every operation on each record and computes each result
when its entry first applies.

**Exact conflicts instead of bounds.** The first model was written from the rules alone. It had required and permitted
conflicts, which differed where the rules leave a choice, such as a field that was changed and changed back. That failed on
`keep`: a release does not report what it kept, so the model needs the exact set to know the next state. The choices were
then read from the server and fixed in the model, which is therefore not independent on these points:

- Any write of a field by another writer after the base version conflicts, even if the device has overwritten it since.
- A delete of a missing record counts as a write to that record, but not as a recreation.
- A device's own delete counts as seen only until another writer deletes the record too. The first model let the device
  create the record again, and 3 of 200 seeds disagreed. The server holds the write, which loses nothing.

**Time skips instead of a shorter retention.** A test-only retention would not test the constant, and 14 days of heartbeats
cannot be simulated. All wall clocks jump together while the monotonic clocks continue. A skip of more than 7 days during a
sync hides the teams that were already pulled, as the client intends. That failed I3 in 20 of 200 seeds, so a patient may
now be absent after exactly such a sync. I8 had a similar false alarm: an admission that is queued during a sync shows a
patient that the server has meanwhile assigned elsewhere. The check accepts that only if the view has nothing but queued text,
and the tablet has not shown a copy before. Two exemptions from I13 for such views hid a client bug, and were removed.

| Bug | Found by | Fix |
| --- | --- | --- |
| **One replica applied a write that another held as `key_expired`.** The repeat of an expired key is held under the same key. An image that was rebuilt from the journal replaced the expired outcome before it had recorded the author's expiry mark. | I1, 1 of 100 seeds | Expired keys are dropped before one is replaced. |
| **A key without an expiry mark.** A leader whose clock was behind the horizon committed a key that was already expired, and a shortcut skipped it. | Reading the code for the first bug | The shortcut is reset. Clocks now jump by up to 30 days. |
| **One replica applied a decision that the others had canceled.** The cancellation did not mark the patient as dirty, so an eviction or a restart lost it. | I1, 3 of 60 seeds | The cancellation enters the next checkpoint. |
| **A status call acknowledged a write that a mirror lacked.** It waited for the mirrors and then read the patient. The read included a write from a later checkpoint. | I3, 3 of 1,800 seeds | A read that finds a later version is repeated. |
| **A write ignored the hold of its dependency.** The clock jumped by over 14 days while the dependency's entry was uncommitted, so its repeat was held as `key_expired`. The leader looked up the first pending entry of that key. The chart was right, because that entry applied the dependency. | I13, seed 400856 on `14bc2b8f` | The last pending entry of a key counts. |

The benchmark has a smaller model of the same rule for `on_conflict: hold`. At scale 0.005 it reported 5 violations against
a server that still had the old conflict rules, and none among 15,333 applied and 5,995 held writes with the new ones.

Seed 103992 failed in the model, not in the server. A dependency without an acknowledged version had been applied, and its key forgotten, so
a reviewer's copy of the group copied its dependent. The model took that for a release, and refused the later status `discarded`. It now reads
from the entry which writes were copied, and requires a cause for each copy and none for each release.

Seed 211196 on `7cc10598` was the same gap in another check. A release was refused with "copy or discard it" because of such a dependency,
and the reviewer's check did not know that cause. The first fix had only marked a write as possibly affected, so every check needed its own exemption.
The model now reads from the hold's entry which dependencies the server did not find, and requires each applied one to be unacknowledged and 14 days old.
From then on it is exact about groups, copies and conflicts, and the exemptions are gone. Only tablets could reach the case.
The direct writer now omits half of its acknowledged versions, and seeds 0 to 99 hold 8 such writes.

## The seeds before 0.3.0

| Commit | Seeds | Failures | Seeds of the drill, which all passed |
| --- | --- | --- | --- |
| `8ff301cb` | 300000 to 302499 | 301426, in the simulated store | |
| `f7372e26` | 302500 to 304999 | | |
| `882fb0e5` | 305000 to 312499 | | |
| `8329ebb9` | 312500 to 324999 | | 300000 to 300599 |
| `5f8a1e61` | 325000 to 332499 | | 301000 to 301299 |
| `14bc2b8f` | 332500 to 339999, 400000 to 409999 | 400856, in the server | |
| `dc226fe1` | 340000 to 342499 | | 302000 to 302599 |

Each failed seed passes on its commit with only its fix added. All 26 deliberate bugs were found on `882fb0e5`.

The profile is still flat, with no method above 4%. With `JAVA_TOOL_OPTIONS="-Xms4g -Xmn3g -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders"`,
a seed took 0.64 to 1.09 CPU-seconds, depending on the machine's other load. The options were not measured alone.

## A team's removal directly after a sync

Seed 5504 on `1387d60b` failed in the checker: a tablet lacked a patient after a sync. A trace showed that the sync had ended, and that
a stream then removed one of the patient's two teams before the sync's future completed. That team's copy was the newer one, so the client
hid the patient, as [specified](../docs/internals/protocol.md#resync). The checker permitted this only after the removal of a single patient. It now also
permits it after that of a team, for the patients that this team may have had since the start of the sync.

## What the seeds reach

The events of `simulation/run 0 2000` on `58290e5`, which took 1,786 CPU-seconds:

| Event | Count |
| --- | --- |
| Elections | 27,110 |
| Snapshot transfers | 13,948 |
| Applied writes | 244,037 |
| Checked pages | 678,503 |
| Results with the reason `conflict` | 42,777 |
| Results with the reason `depends_on_held` | 100,179 |
| Releases of several writes | 4,680 |
| Releases that overwrote conflicts | 25,687 |
| Repeats of forgotten keys | 3,119 |
| Held admissions | 4,739 |
| Late attempts of administrators' calls | 43,147 |
| Connections that the send gate reset | 14,962 |
| Erased purges | 22,286 |
