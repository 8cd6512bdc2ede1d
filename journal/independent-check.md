# Independent check of the write rules

`history record` sends no `baseVersion`, admits no patient, has only small patients and reads no file. A temporary load
therefore ran beside it on three processes with 384 MiB heaps: an exact model of conflicts, releases and purges on patients
that moved every second, a contended read-modify-write counter, offline admissions, 160,000 further patients, and a scan of
all files for the markers of erased purges.

| Bug | Found by | Fix | Rejected option |
| --- | --- | --- | --- |
| An offline admission replaced imported values | A manual call | The server gives `createPatient` with `baseVersion` 0 a base before the import. | Starting imports at version 1 would not cover stored patients. |
| A patient's held writes were not listed during its handoff | The model, 18 times in 8 minutes | The listing of one patient asks its home. | The full listing would have to wait for every handoff, so it can still omit one. |
| A refused release applied later | The simulation | The held write stores the refusal. | A map in the leader's memory missed attempts with another deadline or leader. The partition's call ledger lost the refusal when the patient moved. |
| A crash left a released admission in no team | Review | The release's log entry starts the assignment. | Assigning first would admit the patient of a refused release. |

After the fixes, 84 faults on `6b96b04` and 40 on `0bffc95` gave no violation.

## Shards, native caches, moves and the export

| Promise that no history covered | Check |
| --- | --- |
| The export has every acknowledged write, hold and access change, and nothing purged | `complete_export`, `no_leaks`, `exact_changes`, `exact_states` |
| After a sync, each client library shows exactly the current, visible data | `current_clients`, `exact_states` |
| A write replaces only what its author saw | `only_seen_values` |

Histories still leave out restores, suspensions, legal holds, team reviewers, and libraries that follow or restart.

Five processes with two shards each ran in network namespaces on three cores, with TLS and assertions, under random kills,
pauses and partitions. A kill keeps unsynced writes, so these runs say nothing about power losses. They preceded the last two fixes below.

| Load | Faults | Result |
| --- | --- | --- |
| Four histories, 384 MiB heaps; three had the new checks | 69 | Only the export's bug below |
| A storm of 600 tablets, 768 MiB heaps | 15 | No violation in 34.8 million changes |
| That storm on data and cursors of 0.2.0, after six kills of all nodes around their upgrade | 7 | No violation in 39.7 million changes |

A history reaches no path of a storm. One storm counted 1,491 delayed bulk tasks, 469 moved readers, 65 postponed checkpoints and 2,398
postponements of entries. That run, the first on migrated data, had 2.9 million false violations: the generator of 0.2.0 draws another
backlog from the same seed. The repeat used that release's `Plan`.

Three of about 5,000 simulation seeds failed on `7f3591d1`, and one of 2,000 on `61b32fee`.

| Bug | Found by | Fix |
| --- | --- | --- |
| The export listed a purged patient's last teams as current | `complete_export` | They are former teams. |
| Bulk writes stayed paused for good. Short feed tails retained whole slabs above the checkpoint budget, and were too short to be sealed. | Seeds 11919 and 13624 | A release seals the tail if it has nothing to flush. |
| A queued admission that depended on a rejected write showed a purged patient, without records | Seed 13067 | Both clients hide the patient with that write. |
| A pull that ended while it waited for page memory kept its reservation | Seed 1814 | The session releases it. |

Seeds 1500 to 2399 then passed. A reading of the shared log writer, the shards' erasure, single-team moves, native payloads and
the compactor found no race.

## Erasure, the audit trail and the last changes of 0.3.0

| Promise that no history covered | Check |
| --- | --- |
| Every acknowledged purge is listed, and becomes `erased` once the faults end | `complete_erasure` |
| The audit trail has exactly one event for each purge, device revocation and decision | `complete_audit` |
| The export reports a lost history only after a restore. A backup closes the cluster when it does. | `recovery`, which had accepted any 409 |

Administrators' idempotency keys were left out. A key's lifetime follows the leader's clock, so a history could not judge a repeat after a clock jump.

| Run, on three cores | Faults | Result |
| --- | --- | --- |
| Two histories, each beside a storm on data of 0.2.0, with ten servers | Kills of one node and of all, also during the first sweep, and a wiped disk | **One `fence` violation**. None in the storms, and no purged text in a file. |
| A history of 330 s on four processes, at about `33f02d31` | 26 kills and pauses | None in 19,342 applied writes |
| The same for 360 s, at `a8f2d022` | 25 kills, restarts and pauses | None in 17,237 applied writes |

That page was timed 266 ms after the reassignment's acknowledgement, against a bound of 250 ms. The recorder's stall probe had measured nothing for 0.6 s
before it, and reported a stall from 11 ms after it. So the recorder's virtual threads had probably not run, and a JSON page got its time on such a thread.
It now gets the time at which the event loop received its last byte. The history does not say whether that page was JSON, so the cause is not proven.

A reading of the changes after `f8533d50` found no violation of an invariant:

| Change | Why it is safe |
| --- | --- |
| A fence starts beside its report, and before its leader's confirmation. | A report follows every fenced removal, so a notice with that sequence covers it. A leader serves only after applying the first entry of its term, and a deposed one fails the confirmation. |
| A forwarding mirror acknowledges from its own inbox. | It has applied the last fragment of the message. After a timeout, the push is repeated with a new ID and waits at the home. |
| Outbox batches overlap. | Each starts at the first undelivered message, as a retry already did. A patient has one purge at a time, so no decision can match a later one. |

It found that two TypeScript stores no longer opened on a full disk, and that a suspension did not fence a running review. Both are fixed.
It also found that a new test had overwritten `GatedChannelTest`, which has the fence's tests on real sockets. They are restored, and pass.
A third history, of 170 s at `77cbb41e`, had no violation in 10,822 applied writes under 12 faults.

## Files after a history, and the manual's limits

Each value of a history's tablets now names its patient, record and key, so a scan of the nodes' files can identify purged data. As a control, a scan
before the sweep found 651 such values. These runs were on loopback and four shared cores, with kills and pauses only.

| Load | Faults | Checked | Violations | Purges; purged values in files |
| --- | --- | --- | --- | --- |
| Two histories, 3 replicas | 41 | 53,702 applied writes | 0 | 672; 0 |
| A history, 5 replicas | 57 | 39,995 applied writes | 0 | 493; 0 |
| Three storms on data of 0.2.0, each after three kills of all nodes during the upgrade | 93 | 2.8 billion changes | 0 | 810; 0, among 180 marked patients in each |

The storms counted 13,873 moved readers, 31,158 delayed bulk writes and 2,324 postponed checkpoints.

Four limits in the manual were wrong results:

| Limit | Fix | Rejected option |
| --- | --- | --- |
| Cluster calls skip the suspension check after a second, so a suspended administrator could read the manifest's cursor keys during an outage. | The manifest needs the check. | Requiring it for every cluster call would block the repair of the directory's partition. |
| `ok-to-stop` approved a stop right after another node's crash. | It waits for the failure detector. | Probing each node needs a route from the operator to all of them. |
| Line 1,001 of an import overtook line 1,000 for the same patient, and chose its teams. | A batch waits for running ones that share a patient. | |
| A dry run reported a patient that would be filled as skipped. | It asks the patient's home. | |

The first `SuspensionIT` once got 503 for all 12 of its users instead of about half, and did not record the details. Their hashes have that result once in 4,000
clusters, and 14 repeats did not, so the cause is not proven. The test now chooses users by partition and prints the response.
