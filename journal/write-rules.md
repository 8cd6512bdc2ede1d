# Conflicts, dependencies, releases and key expiry

## Problem

Release 0.1.0 let a write replace a value that its author had not seen in four ways: by default, by a delete, between two
calls of one administrator, and by the release of a held write. It also dropped a whole mutation for one purged record, and
held every write whose key was 14 days old.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| How is an equal value recognized? | A stamp keeps 12 bits of the value's hash, inside the author's word. A mismatch is a certain conflict, and a match is decided against the record. | A full hash adds a third to each stamp. Always reading the record costs a load for each conflict. |
| What does a delete conflict with? | In 0.2.0, a stamp of the whole record, which only the ledger has. Now the stamps of its fields. | In the index it would cost every write a lookup, for 0.1% of the writes. |
| Does a delete of a missing record count? | Yes. Otherwise the release of a held `create` would undo the author's later delete. | |
| What is the order of arrival? | `heldAt`, which strictly increases per patient. | A sequence number would change a released record, and replicas would number the writes of 0.1.0 differently. |
| What does a write that 0.1.0 held conflict with? | Every differing value that was ever written, because its base version was not stored. | "Since it was held" would miss the conflict for which it is held. |
| When do the keys of 0.1.0 expire? | Never. They have no author or commit time, and there are at most 14 days of them. | Expiring them would raise the mark of every device. |

An entry of 0.1.0 must give the same state on a replica that applied it before the upgrade and on one that replays it afterwards.
The ledger is derived from the journal when it is read, so the level of the log entry is not enough: each journal entry says by
its commit time which rules it follows.

## Bugs

The simulation's model was written from the rules and not from this code. It found both of these within minutes.

| Bug | Effect |
| --- | --- |
| Holding the repeat of an expired key replaced its outcome before its author's mark was recorded. | Only a replica that had rebuilt the ledger applied an older key. |
| A key that a leader with a slow clock committed behind the horizon got no mark. | Its retry could be applied twice. |

## Dependencies and groups (0.3.0)

The rules above decided each mutation alone, let a device ID stand for what its author saw, and let `keep` release part of a write.
Each put a dose in the chart that nobody wrote. The simulation passed, because its model repeated those rules. A mutation now states
what was on the screen. The rules were checked in a separate model; these are the choices of the server.

| Question | Choice | Alternative |
| --- | --- | --- |
| Is an acknowledged dependency a version or a key? | Both. The key decides while the server knows it, and the version after it has expired. | A version alone cannot tell a lost write from the change that took its number after a restore. A key alone holds writes after 14 days. |
| What if an acknowledged dependency is lost? | `retry`, so that the client sends it again first. | A hold would need a reviewer although the tablet still has the write. |
| How is a restore detected before a pull? | A push lists its forms' cursors once, and each mutation has an index. The receiving node checks them against its own replica. | A stamp for each patient would change every state and change event. A node's cache of confirmed timelines would be wrong after the loss of a majority. |
| Which base versions survived? | Those committed by the cursor's time, and by the divergence (see below). | The log index of the fork is unknown if the cursor's whole term is lost, and is not comparable across partitions. Holding every write with a lost cursor would hold a day's notes of all tablets. Times alone would be trusted on every write, not only after a restore. |
| Where are a change's user and time? | In a commit log of the ledger: about 4 bytes a version, at most 64 KiB, never decoded by a fold. | In each field's stamp, they would change the record pages. The key table forgets after 14 days, and has only hashes of authors. |
| Who decides a release? | At first every replica, from one plan that the review shows too. | The leader, as [now](team-reviews.md). |
| What does a held write store of `after`? | Keys, versions and hashes of names. | Names would have to be erased by a record purge. |
| On what does a mutation without `after` depend? | On the device's held writes to its records that no other of them depends on. | Listing all of them is quadratic in a revoked device's queue. |
| How is a discarded write purged? | As a record purge of the ID `~key`, which takes no version. | A new operation would repeat the directory's ledger, the fence and the sweep. |
| When are a refused proposal's decisions freed? | Only if the refusal is immediate, and after the earlier ones have been applied. | A proposal that times out can still commit, and a new view would then expect another entry. |

A release first planned its groups and then checked that they were complete. The simulation found that a dependent write in the same
log entry made it load record pages on the state thread, so completeness now comes first.

### A restore that sets the clocks back

Restored virtual machines resume at the time of the backup, so a reissued version was older than the cursor, and passed.

| Option | Result |
| --- | --- |
| Cut off at the start of the first term after the divergence | The home can be another partition, whose term starts earlier. |
| Commit times that never decrease | One jump of a clock into the future would stay in every later time, and another partition's cutoff gains nothing. |
| Hold everything if the cursor's term is unknown | A backup of a stopped cluster always loses that term. |
| **Cut off at the last entry before the divergence** | Chosen. A term's row has that time. A cursor has fingerprints of 8 earlier terms, up to 35 bytes, because a server cannot tell which of its terms follows a restore. Writes do no more work. |

### Cost

One thread parsed pushes of 108 updates, six in a row to each patient, decided them and applied them on a leader and a follower with an
in-memory store. Each update after a patient's first had one or two entries in `after`. The variants ran at the same time on two shared cores, because
runs in sequence differed by 70%. These are microseconds per write in three runs; the total counts three replicas.

| Variant | Parse | Decide | Total |
| --- | --- | --- | --- |
| Before | 0.72, 0.63, 0.58 | 0.80, 0.77, 0.76 | 12.3, 11.0, 10.8 |
| After, without `after` | 0.76, 0.97, 0.60 | 0.91, 1.08, 0.79 | 12.9, 15.2, 11.0 |
| After, with `after` | 1.23, 1.16, 1.03 | 1.19, 1.06, 0.94 | 14.1, 13.2, 11.8 |

**The target of no added CPU is missed for writes with entries:** they cost about 0.5 µs more to parse and 0.3 µs more to decide, on one node.
Followers get no `after`. The leader decides a chained write twice, first to find what it must load; ignoring unacknowledged dependencies
in that pass, as these runs did, gained nothing measurable. It was reverted, because the second pass could then lack a load and reroute the write.

## Left

- The restore cutoff compared the clocks of two partitions' leaders. [restores.md](restores.md) has its replacement.
- Discarded writes have no limit, and each fold of their patient copies them.
- A release runs in one step of the state thread, also for a group of 100,000 writes.
