# Upgrades, unknown formats and divergence

## Problem

0.1.0 compared 14 version constants for equality. A follower that met an unknown entry version called it damage and
deleted its replica. An intact log record of an unknown type cut the log. Replicas that differed kept serving, with the
status `settled`.

## The test with released data

`FixtureGenerator` runs on 0.1.0's jars, and records that release's responses beside the three directories (119 KB).
`ReleasedDataIT` repeats each request on each node.

- A small cluster writes checkpoints only when it stops cleanly. Two restarts therefore give three different
  checkpoints: none, before the rule-dependent entries, and in their middle.
- The stored peer addresses name a host that only the generator resolves, so the test can use any ports.
- The applied UUIDv7 key has a timestamp in 2109. A current one would have expired 14 days after the generation.
- The first version expected the purges to stay `fenced`, and failed once the fixture was 15 minutes old, when a sweep is due. It now
  requires them to become `erased`, and also passes with the clock 400 days ahead.
- With every entry forced to level 2, the test fails: one replica stops on an entry, and the digests of another partition differ.

## Feature level

| Option | Result |
| --- | --- |
| The controller raises the level when the last node supports it | Rejected: the restart of the last node would end the way back, before anyone has watched the new release. |
| An operator's command | Chosen, as in Kafka. |

Nodes learn a new level at different times, so a leader writes at the higher of its cached level and the highest level that
its partition has applied. That level is also the format version of the partition's store.

A command is prepared at that level. If the level rises before its entry is proposed, the command fails like a late one and is repeated, so that no entry
has decisions of other rules.

The commit once needed every node to be up, which a large cluster rarely is. The controller now stores a node's range from the time when it first exceeds
the committed level. Storing every range would have added entries to clusters that never upgrade. A node that is rolled back while it is down exits at its start.

0.1.0 closes a connection without a reply if the handshake has another version, which looks like a stopped node. It does
reply to a version 1 handshake before it checks the cluster ID. The startup check therefore sends one with cluster ID 0.
A discovery request would also get a reply, but would register an unknown node in the old cluster.

## A prototype of level 6

Level 5 is the first that must run beside a later release, and it cannot be changed afterwards. `RollingUpgradeTest` only varies the range that one build advertises.
A throwaway level 6 (`3cc9edcb`, which the next commit removes) therefore met the real level 5 in the case `rolling_upgrade`.

| Change | Written |
| --- | --- |
| Four more bytes in an entry's header | From the commit |
| A nullable component at the end of a team's row | Null until the commit |
| A null component at the end of each cursor | Always |
| A field at the end of a heartbeat | Always |
| A new type of controller request, and a new controller record | From the commit |

The case upgrades three nodes under writes, reassignments and pulls, with a running backup. It rebuilds a new node from old ones and an old node from new ones, rolls one node back,
commits the level while a node is down, starts the old release on two directories, and restores the backup.

- **Everything up to the commit passed at once**: handshakes, snapshots of the partitions and the controller in both directions, the rollback, cursors, and the old `backup run`.
- **The old node that returned after the commit halted with "exceeds the maximum 10".** It decoded all new controller records before it checked the level. A record has no length, so a
  longer one could also have been misread. The level's record now fails at its own decoding, and it precedes all others in a new cluster.
- With that fix the case passed, with 560 rounds of writes to six patients, 600 reassignments and 500 rounds of pulls. No write failed, and no team was resynced.

Reading found two more defects. A restore step had the manifest before its progress, so the manifest could not have grown. Backup segments named level 4.

Rejected: the level in the backup's manifest, so that an old `backup run` exits at the commit. The export's media type already lets a later server refuse that program, and only if the records have changed.

A limit remains. After an undeclared restore that also loses the cursor's key, level 5 takes a longer cursor for an altered one. Level 6 should therefore not lengthen cursors before its commit.

## Level 6

Level 6 had to change an entry, a row and a message, in a way that a user gains from.

| Option | Result |
| --- | --- |
| The client library's version in the device registry | Level 3 already has it. |
| The actor and time of a membership's grant | Rejected: the audit trail has both, and a backup would have needed them too. |
| The address of a tablet's last pull | Rejected: it is personal data, is useless behind a proxy, and would cost an entry whenever a tablet changes its network. |
| The offset of each store's cursor | Rejected: a row is up to 4 minutes old, so its distance from the present head would make every tablet of a busy team look late. |
| **The changes that a store lacked at its last pull** | Chosen. `lastSyncAt` is also recent for a tablet that connects and never catches up, which is how a note is missed unnoticed. |

`DeviceSync` is in the command `RecordPulls`, in the registry's rows, and in the requests and responses that carry those. It is an element of lists, so nothing can be appended to it.
A flag in its kind announces the count, and level 5 refuses that as an unknown kind.

- The sender drops the count below level 6, because its leader can be a node of level 5. The leader drops it too, because the sender can learn of the commit first, and a store's header names the level of its entries.
- Exports and backups omit it. A restore resyncs every store, so the count would be wrong, and the previous `backup run` keeps working.
- The first pull that lacks fewer than 1,000 changes is recorded, or the count would stay that of the catch-up's start for 4 minutes. That is at most one more record for each catch-up. Its cost in a storm was not measured separately.

The case now rolls from `c9bbec8d`, and passed at its first run. It then gained a Java and a TypeScript tablet with that commit's libraries, which follow and write throughout. Each is killed with a queued write, and the new library continues on its store.
Two runs took 80 and 115 s on a busy machine, without the builds. The second had 490 rounds of writes to six patients, 516 reassignments, 430 rounds of pulls and 775 notes on each tablet.

The cache of builds deleted its oldest entries even while another run used them, and two runs could both delete one. A process now holds a shared lock on each entry that it uses. The entries have a new directory, because the harness of an earlier checkout ignores those locks.

## Golden bytes

`StoredFormatTest` pinned the declarations of `core`. It missed every request, the controller's records, Raft's messages, the write-ahead log, and codecs in nested classes: the reordered restore step passed it.

| Option | Result |
| --- | --- |
| A handwritten value for each variant | Rejected: about 800 values, and nothing would notice a missing one. |
| Values derived from the declarations | Chosen. Reflection finds the formats, and a value is recorded if it has a variant, constant or component that no earlier one has. |
| The bytes of a whole store after a fixed history | Rejected: they change with each threshold, and with zstd's version. |

Handwritten rows (images, journals, pages, blocks and bundles), attachments, reference data, backup files and the export's checkpoint are pinned for reading by `level-5.zip` and `0.5.0.zip`.
Only the case checks that a later release still writes them for level 5.

## Failures while applying

Every failure used to lead to a rebuild. Now only a checksum failure does. All stored bytes are checksummed, so a decoding
error means another release, and a failed invariant on one replica means that it differs. Both need the data kept.

Reading this path showed a second defect. The applied index advanced before the entry was decoded, and a clean stop wrote a
checkpoint of the failed replica. A restart would then have skipped the entry. The store now closes before the failure returns.

## Digest

| Option | Result |
| --- | --- |
| The leader puts its digest in the log | Rejected: a follower learns that it differs, but not who is right. A diverged leader would stop both followers. |
| The controller compares heartbeats | Rejected: replicas report at different indexes, and detection would need the controller. |
| Each replica asks the voters for their digest at its own index | Chosen. Each keeps its last 2,048 values (16 KiB). One request per pair of nodes covers all partitions, and an idle partition needs none. |

- The digest takes two hash mixes per applied mutation: its result, and its offset and version.
- It has no hash of a value, because a purge could not erase that. It has each entry's time and each term's random timeline ID, which
  tell two logs apart that have equal terms and indexes. Replicas with equal numbers and different values are not detected.
- Replicas of 0.1.0 have no digest and different checkpoints, so it starts at the first level-2 entry, from every team's counters.
- With one voter down, two that differ cannot tell which is right. Stopping either would lose the majority that the third needs to catch up,
  so both keep replicating and refuse requests. If the third catches up by a snapshot, it has the leader's digest, whether that is right or not.

**`node add` of a removed node of an earlier release.** An independent tester (a model) added one after the next level was committed, and it became active although it could not start. The controller's leader now refuses that
if it knows the node's levels. A later leader may not know them, because they are stored only for nodes that have supported a level above the committed one. That remains a known issue.
