# Fault tests on real processes

## Problem

The simulation leaves out Netty, TLS, RocksDB, threads and real disks. The benchmark's checker needs a planned
workload, in which two writers rarely meet. This test was written from the promises and the API manual, without
reading the server's or the benchmark checker's logic, and it sees only what clients see.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Which order did writes take? | Versions give it, and each write stores its key in the chart, so any change names its write. Checking is linear. | A search for a linearization: the histories have millions of events. |
| Who had access at a time? | Calls for one target are sequential. Each value is possible from the start of its call to the acknowledgement of the next. | Reading epochs from the server, which would trust the system under test. |
| Whose clock? | One recorder process for each cluster. | Several recorders, whose clock error would widen every interval. |
| Did an open stream leak? | A page that holds a write was built after that write began, which is exact. Other pages get a time bound. | Only a time bound: it cannot judge slow readers. |
| Who injects faults? | The caller. | Built-in faults, which reach only local processes. |

## Run 1: overlapping faults

Four groups of 5 machines with 4 cores each ran a 3-replica and a 5-replica cluster, with TLS and 64 partitions. A
fault began every 11 s. That was a wrong guess: two cold JVMs on a busy machine took 5 s to listen and 10 s or more
to serve. Most faults therefore hit a degraded cluster, and 30 of the 52 planned disk faults were skipped to stay
within a minority. 182 faults remained. Successive kills stopped 3-replica partitions for more than 10 s, which is
the price of the restart guard. Seven of the eight histories had violations.

| Finding | Cause | Change |
| --- | --- | --- |
| **Server bug.** A node with a corrupt table file exited at every start. With it down, the next restart of another node left two clusters unavailable (`recovery`). | Only corruption that a running replica found led to a rebuild. RocksDB is shared, and is opened before any replica. A damaged `CURRENT` or manifest did the same. | The node moves the store aside and rebuilds from its peers. Corruption that is found while running leaves a marker, so the next start verifies every block. `RocksStoreTest`, `FaultHistoryIT`. |
| Tens of thousands of apparent leaks and gaps in those two clusters. | The recorder dropped an administrator's call that timed out. The examined cases were exactly the targets of such calls. | Unanswered calls are recorded as possibly effective. |
| `complete_catch_up` in 7 histories: a tablet lacked writes that were acknowledged before its pull. | A reassignment away from its team was in progress. The home had ordered the writes after the loss, and the removal was still in its outbox. | The writes are not visible, so the check was wrong. It still requires every write from before that reassignment. This is now a documented limit. |
| `write_authority`: two writes were delivered although all their attempts got `purged`. | Each was applied, its record was purged during a failover, and every answer came from a repeat. | A documented limit of `purged`. The check still refuses a write that began after the purge. |
| `write_authority`: a held write was released after one of its records was purged. | The purge had erased that operation, and the release applied the other one. | The check was wrong. |
| `true_reasons`: 5 times `tombstone_horizon_passed` after the last truncation was acknowledged. | A leader's clock was 40 s behind, while duplicates of that call were in flight. | Each attempt of a truncation is recorded. |
| `fence`: 12 events, of which the 7 printed were in 3 pages that each took 1.6 to 1.9 s, in the first seconds and before any fault. | Presumably the cold recorder, which makes hundreds of TLS handshakes then. That history cannot prove it. | The bound stays at 250 ms. The recorder measures its own stalls, and only a measured stall excuses a page. |

Deleting a corrupt store at once was rejected: a bug that made every node see corruption would destroy all copies.
Keeping it for good would keep purged data. It is deleted by the next erasure, which needs a working majority.

## Can the test fail?

Four of the simulation's deliberate bugs were built into three local processes, for 30 s with three pauses each.

| Bug | Violations |
| --- | --- |
| Keys left behind in a handoff | 114 |
| No visibility filter | 484 |
| No handoff barrier | 0 |
| No wait for the fence | 0 |

The last two need a race that short runs on loopback do not reach. Without the wait, a page is late by milliseconds,
which the delivery bound hides. The evidence for the fence is therefore the simulation and `FenceTest`.

## Run 2: 205 faults, no violation

Commit `c1b7d52` ran on six groups of 5 machines with 6 cores, under the same load. A fault that restarts a node
had 21 to 32 s, so that disk faults were no longer skipped as a rule: 5 of 210 faults were. Overlapping restarts
were therefore covered mainly by run 1.

- All 12 corrupt stores were rebuilt, all 8 corrupt logs were cut and refilled, and all 12 nodes with a full disk
  resumed. No process exited by itself. Every damaged table was found at the start, so corruption that is first
  found while running has only unit tests.
- After a kill in an otherwise healthy cluster, writes resumed within 0.9 s and revokes within 3.6 s. The targets are 2 s
  and 4 s. The median of 0.6 s is close to the client's own retry delay of 0.5 s.
- A silent failure costs more: after pauses, writes took up to 2.1 s and revokes up to 5.8 s.
- The recorders were stalled for 5 to 12 s of 595 s. For the rest, the 250 ms bound applied in full.
- One group had all three outages that outlasted their fault's interval, and the slowest restart after a full power loss
  (24 s against 8 to 12 s). After a partition had been healed, one of its machines could not reach two others for about
  45 s. That outlasted restarts of the processes on both sides, and ended within two seconds in both independent
  clusters. The test network is thus the likely cause, but no packet capture confirms it. A kill in that time stopped
  3-replica partitions for more than 22 s, because a restarted replica needs both of its peers.

Not tested on real machines: clock drift, suspended virtual machines, replica moves, `confirm-disk`, and key expiry.

## Independent review of the corrections after run 1

Someone who wrote neither the server nor the test judged each change to the test in `c1b7d52` against the promises and
the API. **Two of them hid server bugs**, which run 2 therefore could not find. Both checks are restored as they were in
run 1, and the two documented limits are gone.

| Correction | Verdict | Change |
| --- | --- | --- |
| `complete_catch_up` excused the writes during a reassignment away from the team. | **Hid a server bug.** The tablet had neither the acknowledged write nor the removal, and was told that it was current. No single instant for the reassignment explains that. It lasted as long as the home could not reach the lost mirror. | A home that loses a mirror takes no write until the directory activates it, as a new home already did. It costs that patient one more message round trip, and its writes wait while a lost team is unreachable. `AccessChangeTest`. |
| `write_authority` accepted a delivered write whose attempts all got `purged`. | **Hid a server bug.** `rejected` means "not stored", and only a client's repeat may get `purged` for an applied write. The node had turned its own unknown outcome into a rejection. | After an unanswered attempt between nodes, a rejection becomes `retry`, as do that patient's later results. The client's repeat gets `purged`. `RegressionTest`. |
| `write_authority` accepts a release after a record purge. | A fault of the test. A purge erases its record from held writes, so the chart equals that after a release before the purge. Refusing would drop an offline write to another record. | A new case shows that `no_leaks` fails if the release restores the record. |
| Unanswered administrator calls are recorded. | A fault of the test, and as strict: such a call still fails `recovery`, so no failing history passes. | None. |
| Each attempt of a truncation is recorded. | A fault of the test: commit times are the leader's, so a duplicate can drop more. But the new code also repeated a call after an error that is not transient, which had been a violation. | Such an error is a violation again. |
| `fence` excuses measured stalls of the recorder. | A sound idea, but looser than documented: the bound applied both before and after a stall, so a stall of 100 ms excused 600 ms. The cause of run 1's 12 events stays unproven. | The 250 ms count once, over the time outside stalls. A stall of either event loop still excuses the pages of both. |

The simulation had the same gap as the first correction: I3 skipped a patient whose revocation had begun. It now covers
every patient that the reader still holds. On the old server it fails at seed 91, and both regression tests fail too.
Making a write's acknowledgement wait for the eviction's outbox position was the alternative. It needs new replicated
state for each patient and waits for the same unreachable team.

## Run 3: 206 faults, no violation, one process exit

Commit `ef8e634` ran once, with the restored checks and the machine sizes, load and schedule of run 2. The recording
took 650 s instead of 595 s, in case the network faults started late; they did by 2.3 s. Four of the 210 faults were
disk faults that were skipped because full redundancy was not confirmed.

- All 12 histories passed. The two restored checks had failed in run 1, `complete_catch_up` in 7 of 8 histories.
- **Server bug.** One of the 12 processes with a full disk exited. The disk filled during an erasure's compaction, and
  RocksDB refused the repeat. The code recognized that refusal by the message "Compaction too large", but the Java API
  reports it as `Undefined` without a message. The unit test had always failed a flush first. It now also fails a
  compaction, which reproduced the error, and the store waits on that status code. No check of the histories sees an
  exit of a minority; the fault schedule noticed it and restarted the process. The run was not repeated after this fix.
- After all 30 kills, writes resumed within 0.8 s and revokes within 3.6 s. After pauses and partitions, writes took up to
  2.1 s and revokes up to 7.0 s. A power loss of all nodes cost at most 12.3 s.
- The outages of run 2 that outlasted their interval did not recur, so their cause stays unconfirmed.
- The recorders were stalled for 4 to 14 s of 650 s.

## Run 4: 207 faults, no violation, no process exit

Commit `538bd65` ran once, with the checks, limits, machine sizes and schedule of run 3, for 620 s. Three of the 210
faults were skipped because full redundancy was not confirmed.

Since run 3, followers postpone entries while bulk pushes wait. No recorded push had more than 5 mutations, so none
was a bulk push. The load gained two parts before the run:

- One recorded push in 100 has up to 100 mutations.
- In three groups, a script sent each node two simultaneous pushes of 100 mutations every 0.8 s, to teams of its own.
  Spaces padded each body to 900 kB, above the admission window of 768 KiB, so that one push would wait for the other.
  It repeated each push until it was answered, and all 42,427 got exactly the expected versions.

No metric counts postponed entries, so the evidence for them is indirect. In samples of the 3-replica clusters' status,
a median of 9 to 12 replicas lagged by at least 20 entries with the script, and 5 or 6 without it. A replica with a waiting
pull never postpones, and the recorded teams had many. Reads from a replica that had postponed are therefore covered
mainly by the [simulation](simulation.md#overload).

- All 12 histories passed. All 12 processes with a full disk waited and resumed.
- All 12 corrupt stores were rebuilt, and all 10 corrupt logs were cut and refilled. No other replica reported damage,
  so no power loss found a log that was compacted beyond its store's durable state.
- After all 30 kills, writes resumed within 0.7 s and revokes within 3.2 s. After pauses and partitions, writes took up to
  2.1 s and revokes up to 6.9 s. A power loss of all nodes cost at most 11.3 s.
- The recorders were stalled for 4 to 16 s of 620 s.

The run was not repeated after two later changes: the order in which replicas campaign and are listed, and a shorter
limit on a push's wait for admission. The simulation was.

## Run 5: 138 faults, no violation, no process exit

Commit `4e2fd2d` ran once, with the checks, limits, machine sizes, load and schedule of run 4. It had four groups instead
of six to save machine time, and two of them took the bulk pushes. Two of the 140 faults were wipes that were skipped
because the node of the preceding kill was still applying its log. [The results](#results-of-run-5) are those
of this run.

A reading of the changes since `abcbf3c` came first, and found no violation of a promise:

| Change | Why it is safe |
| --- | --- |
| The first rerouting of a write uses the local directory, which can be outdated. | The team checks a direct route, the home compares the assignment epoch of a denial, and a rejection rereads the leader's entry. |
| Buffered outcomes are searched from the newest entry. | Only a later entry can change an outcome, and any such entry ends the search. A mutation that names a purged record is refused before it gets an entry. Replicas thus agree whenever they checkpoint. |
| Adjacent pushes are resolved together. | A push changes neither a team's members nor its set of copies. |
| Filtered blocks copy names without hashing. | The source's names are distinct, and the first name from elsewhere hashes all earlier ones. |

- All 8 histories passed, and all 28,201 bulk pushes got exactly the expected versions.
- All 8 corrupt stores were rebuilt, all 8 corrupt logs were cut and refilled, and all 8 processes with a full disk
  resumed. No other replica reported damage.
- After all 20 kills, writes resumed within 0.7 s and revokes within 3.6 s, against 3.2 s in run 4. After pauses and
  partitions, writes took up to 2.2 s and revokes up to 6.6 s. A power loss of all nodes cost at most 10.4 s.
- The longest revoke gap after a pause rose from 5.2 to 6.3 s, while the median went from 3.0 to 3.1 s. One run cannot
  tell whether a change caused that.
- The recorders logged 3,032 stalls in 8 histories, against 2,816 in 12 in run 4, and one machine had 1,918 of them. Their
  duration was not extracted. A stall loosens only `fence`.

The load has no storm of long pulls, and nothing shows that it reached the redirection of a hot team's readers, the
deferral of resyncs or slices above 128 KiB.

### Results of run 5

With release 0.1.0, **138 faults gave 0 violations**. Four groups of 5 virtual machines with 6 cores each ran one cluster
with 3 replicas and one with 5, with TLS and 64 partitions, so each fault hit both. Each cluster had one
`history record --seconds 620` on another machine. Four clusters also took about 1,160 unrecorded writes/s in bulk
pushes. The 8 histories hold 1.4 million applied writes, 38 million delivered changes, 30,000 assignments and 6,600
purges. At least 1,450 writes were applied between any two faults.

The table gives the longest gap between acknowledgements in the worst team, as median / maximum in seconds. A gap
includes the client's retry delay of up to 0.5 s, and for revokes also the preceding grant. Traffic crossed software
tunnels, and the machines' speeds differ by up to a factor of 2.

| Fault | Count | Writes, 3 replicas | Revokes, 3 | Writes, 5 | Revokes, 5 |
| --- | --- | --- | --- | --- | --- |
| `kill -9` of one node | 20 | 0.6 / 0.7 | 2.1 / 3.5 | 0.6 / 0.7 | 2.1 / 3.6 |
| Power loss of one node | 4 | 0.9 / 1.1 | 2.7 / 2.8 | 1.0 / 1.0 | 2.7 / 2.8 |
| Power loss of all nodes | 4 | 7.9 / 8.7 | 8.3 / 9.4 | 8.4 / 9.7 | 8.9 / 10.4 |
| Pause of 2 to 6 s | 32 | 1.6 / 2.1 | 3.1 / 6.3 | 1.5 / 1.6 | 2.9 / 3.9 |
| One node cut off from its peers for 5 s, not from tablets | 12 | 1.6 / 2.2 | 3.0 / 3.5 | 1.6 / 1.7 | 2.9 / 3.7 |
| The same in one direction | 8 | 1.6 / 1.6 | 3.3 / 5.1 | 1.1 / 1.7 | 2.9 / 4.4 |
| Two nodes cut off for 5 s | 4 | 1.6 / 2.1 | 5.6 / 6.6 | 1.6 / 1.6 | 3.1 / 3.1 |
| All disks at 50 operations/s for 5 s | 4 | 1.0 / 1.2 | 4.2 / 4.6 | 1.3 / 1.3 | 4.3 / 4.7 |
| Clock jump of ±40 s or ±1 h | 16 | 0.2 / 0.3 | 0.5 / 0.7 | 0.2 / 0.4 | 0.6 / 0.9 |
| Wiped disk | 10 | 0.6 / 0.6 | 2.1 / 3.5 | 0.6 / 0.7 | 2.1 / 2.2 |
| Rolled-back disk | 12 | 0.6 / 0.6 | 2.1 / 2.7 | 0.6 / 0.6 | 2.1 / 3.2 |
| Full disk for 5 s | 4 | 1.2 / 2.3 | 2.5 / 4.1 | 0.3 / 2.2 | 2.4 / 4.0 |
| Corrupt table file | 4 | 0.6 / 0.6 | 2.0 / 2.1 | 0.6 / 0.6 | 2.0 / 2.4 |
| Corrupt log file | 4 | 0.6 / 0.6 | 2.1 / 3.3 | 0.6 / 0.6 | 2.3 / 2.6 |

Writes and revokes always resumed before the next fault, and no process exited by itself.

## Independent check of release 0.3.0

Someone who wrote none of the changes since 0.2.0 compared the test with the documents. Its load had no `after`, released
only single writes, never read a discarded write and always pulled with a token, so it could not see the new rules fail.

| Promise | Load | Check |
| --- | --- | --- |
| A write is applied only after those in its `after` | A third of the mutations name their tablet's previous write to the patient, by version or by key. | `dependency_order`. `write_authority` refuses `depends_on_held` without a cause. |
| A group is released whole | A release first tries the group's first write alone, and also tries groups that must be copied. | `whole_groups`, `dependency_order` |
| A discarded write stays readable until it is purged | Discarded writes are read throughout and at the end. One in 20 is purged by its key. | `discarded_writes_kept`. `no_leaks` now covers reviews. |
| A pull without a token gets all removals and nothing else | A third of the sessions start with such pulls. | `only_removals_without_token`. `removals_first` also checks each 401. |

The load still has no `baseVersion`, copy or restore. Conflicts are checked by the simulation and the write test.

All runs were on one machine, with three nodes on loopback and 4 to 6 cores that they shared with the load.

| Run | Heap | Faults | Checked | Violations |
| --- | --- | --- | --- | --- |
| History, 70 s, 32 tablets | 384 MiB | A kill, a pause, a kill of all nodes | 7,292 applied writes, 96 reviews of several writes | 0 |
| History, 200 s, 32 tablets | 384 MiB | 3 kills, 5 pauses, 2 restarts, 3 kills of all nodes | 26,093 applied writes, 566 such reviews, 1,396 pulls without a token | 0 |
| `every-fault.yaml` | 1,664 MiB | A crash, a pause, an isolation, a restart | 6.35 million changes | 0 |
| `every-fault.yaml` | 384 MiB | The same | 6.45 million changes | 0 |

Sweeps flush the segments in a history. No counter was read to confirm that memory pressure did too. A `kill -9` keeps
unsynced writes, so these runs say nothing about power losses. 950 seeds of the simulation passed.

### Changes to existing tests

| Change | Verdict |
| --- | --- |
| The simulation's direct readers left out the encoding for released clients, which then had one test. | Loosened. They use every encoding again, and such a reader must get no change. |
| The simulation excused any refused decision on a write with a missing dependency. | Loosened for discards, which must succeed. Restored. |
| `JavaClientIT` compared two clients' records instead of their whole views. | Loosened. Restored, except for the parts of a version that identify its store. |
| A marker is one word. | As strict. The new deliberate bug `no-block-scrub` fails I11 at seed 2. |
| The conflicts of a refused release are not compared while a purge may have emptied one of its writes. | Accepted: the writes of a group now conflict with each other, and the model cannot tell what a running purge has erased. |
| `RandomHistoryTest`, `DivergenceTest`, `RollingUpgradeTest`, `AuthorizationTest`, the benchmark's conflict model, two deleted client fixtures | They follow a changed contract or storage format. |

With the changed checkers, the simulation finds each of the 14 deliberate bugs that were tried, within 14 seeds.

### Review of the code

A reading of segments and their recovery, joined pushes, the leader's undecoded proposals, a mirror's check under its
lease, moved readers and keepalives found no loss or leak of record data, and two other things:

- A cursor was bound to its user but not to its device, and a pull without a token only claims a device. The holder of a
  revoked device's cursor could name another device, and go on getting the IDs in the team's removals. A cursor now names its
  device. Putting the device into the HMAC's context instead would have invalidated every issued cursor.
- The leader applies a proposal whose mutations can have `team`, `createPatient` and `history`, which the log omits. No
  code that applies an entry reads them today. Code that did would make the leader diverge from its followers.

## Separate machines, 0.3.0

Each run drew its faults at random, about 3 s apart. The history had 5 nodes with 384 MiB heaps. `every-fault.yaml` ran beside it on 3
other nodes with 1 GiB heaps, with these faults in place of its own. Every partition hit both clusters.

| Commit | Power losses, history; benchmark | Partitions | Pauses, history | History | `every-fault.yaml` |
| --- | --- | --- | --- | --- | --- |
| Before cursors named their device | 18; 8 | 12 | 6 | 0 violations, 45,239 applied writes | 0 violations in 9.8 million changes |
| `20a7eff` | 12; 5 | 16 | 6 | 0 violations, 50,098 applied writes | 0 violations in 9.6 million changes |

## With shards and the export

Two groups of five machines, with 5 and 3 replicas, each ran a history and a storm of 3,000 tablets. A fault hit one group.

| Build | Faults; power losses | Histories | Storms, of about 226 million changes each |
| --- | --- | --- | --- |
| Shortly before `c0d119ea`, with an egress window of 2 MiB | 79; 23 | 0 and 0 violations | 0 violations, and **4 timeouts** |
| `49d7a4ce` | 41; 13 | 0 and 0 | 0 and 0 |

In the first run, the storms counted 3,164 moved readers, 21,528 delayed bulk writes and 2,181 postponed checkpoints.

The timeouts were four pulls of the verify phase, during which all five nodes lost power. For 400 s, the retries got a connection reset from every
node that they tried, while the servers were idle. A power loss closes no connection, so each retry took another half-open one from the generator's pool.
That pool has up to 345 for each of five nodes, and the backoff allows about 55 attempts in 400 s. `ConnectionPoolTest` reproduces it. A request
without a response now closes its node's idle connections. The second run's faults ended before its verify phase, so it does not test this.

The other clients were tried against a mock that resets each old connection at its next request:

| Client | Concurrent requests before | Failed attempts | Bound |
| --- | --- | --- | --- |
| Java client (OkHttp) | 64 | 0 | It keeps 5 idle connections, and repeats a request that fails on one. |
| TypeScript client (`fetch` of Node.js 20) | 6, its maximum | 1 | Its 6 requests |
| The CLI's HTTP client (JDK), with one caller afterwards | 64 | 24, in 30 s | The JDK closes a connection that is idle for 30 s, which is half of a call's default timeout. |

The peer transport has no pool: a link has one or two connections, and a reset or 3 s without an acknowledgement closes each.
