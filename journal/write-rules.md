# Conflicts, releases and key expiry

## Problem

Release 0.1.0 let a write replace a value that its author had not seen in four ways: by default, by a delete, between two
calls of one administrator, and by the release of a held write. It also dropped a whole mutation for one purged record, and
held every write whose key was 14 days old.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| How is an equal value recognized? | A stamp keeps 12 bits of the value's hash, inside the author's word. A mismatch is a certain conflict, and a match is decided against the record. | A full hash adds a third to each stamp. Always reading the record costs a load for each conflict. |
| What does a delete conflict with? | A stamp of the whole record, which only the ledger has. | In the index it would cost every write a lookup, for 0.1% of the writes. |
| Does a delete of a missing record count? | Yes. Otherwise the release of a held `create` would undo the author's later delete. | |
| What is the order of arrival? | `heldAt`, which strictly increases per patient. | A sequence number would change a released record, and replicas would number the writes of 0.1.0 differently. |
| What does a write that 0.1.0 held conflict with? | Every differing value that was ever written, because its base version was not stored. | "Since it was held" would miss the conflict for which it is held. |
| What has a base version above the patient's seen? | Nothing: it is from a history that a restore has lost. | |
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

## Left

After a restore from old disks, new writes can take the version numbers of lost ones. A queued write whose base version is
from the lost history, but no longer above the patient's, then misses its conflicts with them. A base version needs a timeline,
as a cursor has.
