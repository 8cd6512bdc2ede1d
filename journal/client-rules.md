# Write and removal rules in the Java client

## Problem

Release 0.1.0 overwrote by default, rejected a write for an error of its request, pushed under any token, and needed one
connection for each team and a successful transaction for each removal. Each was reproduced as a lost note or a revoked
patient that stayed visible.

## Writes

| Question | Options that fail | Choice |
| --- | --- | --- |
| What does a queued write send after one of its records is purged? | Only the other operations: the server then applies half of an atomic change, and the outcome depends on whether the page or the push came first. A `delete` of the record as a placeholder: it has an effect if a restore loses the purge. | The other operations and an update without fields of the purged record. The server holds it. |
| Which base version? | Always the copy's: a queued write covers another writer's newer value in the view, so the first write is held and its correction overwrites that value unseen. | At most that of an overlapping queued write. |
| What does `purged` in a result erase? | The whole patient: a wrong inference would erase queued notes that exist nowhere else. | Only that write. Every other write with text gets its own answer. |
| The server does not know a held write, after a restore. | Leave it held: the note never reaches the server. Always queue it again, which was the first implementation: "100 mg" replaces its author's later "10 mg", because a device does not conflict with itself. | Queue it again unless a later write overlapped it. That is a stored flag, because applied writes are deleted. |
| A request with one write gets 400 or 413. | Reject it: a token of 8.3 KB then destroys the queue. Repeat it: it blocks the team's other patients. | Keep it queued, and push the other patients first. |

The rows on the base version and on lost held writes describe release 0.2.0; [forms](#forms) replaced both.

Queued writes of 0.1.0 are sent with `hold`. The server's content hash covers only operations, so a repeat still matches.
Some had no base version, and overwrote everything; they get version 0.

## Forms

In 0.2.0 a form kept only a version number. The client lowered it to that of any overlapping queued write, but that write
could be held or dismissed before the form was saved, and nothing tied two saves together: "morphine 1000 mg". A mutation now
lists the writes that its author saw. The question for the client is where that knowledge lives, because the store deletes a
write once a page includes it.

| Option | Result |
| --- | --- |
| List every shown write | A queue of n saves of one record sends n²/2 entries. |
| List only the last write of each record | A form can show two writes of which neither depends on the other. |
| Keep a row for each finished write | Forms survive restarts, but the rows need reference counts or an expiry, and erasure. |
| A registry of open forms | The application must close each form, and a forgotten one leaks. |
| **A snapshot in the view, and a summary of later saves in memory** | Chosen. For each record, both have the last writer of each field and the writes on which no other depends. |

The summary is lost at a restart. An older form then cannot know what was saved since, so its edit names a key that is never
pushed, and is held. Using only the stored writes was rejected, because it misses a held write that was dismissed.

An edit without a base is a form opened at that moment. Using the last view that `getPatient` returned was rejected: a list
that reads every patient would move the base of an open form, so it is no safer, and it is harder to predict.

The view's overlay is cached and extended by each write. Release 0.2.0 scanned the patient's queue on each save. Saves of one record
to `MemoryStorage`, three alternating runs on 3 cores:

| Saves | 0.2.0 | Now |
| --- | --- | --- |
| 5,000 | 2.1 to 4.1 s | 0.23 to 0.37 s |
| 20,000 | 25 to 32 s | 0.8 to 1.4 s |

The first edit of a patient now reads that patient, to know which records its operations find. On SQLite it took 0.8 to 2.1 ms on a
busy machine; 0.2.0 had been measured at 0.6 ms.

After a restore, three things show that an acknowledged write is lost: `dependency_lost`, `history_changed`, and a pull that
lacks it. A cursor from before the backup stays valid, so a colleague's change can also arrive under the lost write's version.
A change has no key; the client compares its user and records. It misses a change by the same user to the same records from
another store.

## Owner of a migrated store

A store of 0.1.0 does not name its user, and 0.2.0 trusted the first token. A cursor's HMAC covers the user, so a pull that
continues it is a proof. The server answers a non-member with the team's removal before it verifies the cursor. Applying that
would let a second user delete the owner's data and proof; ignoring it would keep a revoked owner's patients. The client
repeats that pull without the token, which succeeds only for the cursor's user.

## Full disk

Hiding the whole team on any storage failure is the least code, but takes every chart from a clinician. Instead the
removals of a failed page are kept in memory, and the stream is read on until they end.

`secure_delete` writes each freed page to the write-ahead log, so a deletion needs as much space as it frees. Removals are
therefore saved in halving transactions, with a checkpoint after each failure. The first version halved at every failure,
reached one patient, and stopped when the log filled again: it could not remove a team with 500 KB free. Now only two
failures in a row halve the size.

One run each, on tmpfs, with a store of 7.7 MB and 300 patients. The removed patient was never readable, also after a restart.

| Free space | Purge of one patient | Loss of the team |
| --- | --- | --- |
| 0 and 50 KB | Hidden | Hidden |
| 100 KB | Stored; the first erasure fails | Stored; the first erasure fails |
| 200 KB | Erased | Stored; the first erasure fails |
| 500 KB and 3 MB | Erased | Erased |

In the middle rows, the next cursor would confirm a purge that is not erased, and not pulling would miss later removals. Release
0.2.0 pulled with the cursor from before the purge, but kept that only in memory, so a restart confirmed the purge. Erasing before
the cursor is stored fixed that, but split each removal into several transactions and stopped all data while erasure failed. Now
each pull first tries the erasure, and sends `isErasurePending` if it fails.

The marker for unsaved removals was a new empty file, without an fsync. That needs an inode and perhaps a directory block. It
is now written in advance with one byte, and truncated.

## Slow links

A timeout on upload progress sees nothing if the kernel accepts the whole request. The send buffer is now 32 KiB, which Linux
doubles. That also bounds an upload to about 64 KiB per round trip. The timeout allows for 80 KiB in buffers at 16 kbit/s.

By calculation, halving alone from 512 KiB would need three timeouts and about 190 s for the first acknowledgement at
24 kbit/s. A push therefore starts at 64 KiB and grows only after fast responses.

Pages shrink below 64 KiB only if a response breaks off. Otherwise an offline tablet would start its catch-up with pages of 1 KiB.

## Token supplier

A Java thread cannot be stopped, so a supplier that never returns costs a thread for each call. Requests share one call, which
bounds that to one thread every 10 s. A limit on the total was rejected: the client could never recover once it was reached.

## Admissions of lost patients

If the response to an admission was lost, the patient could be delivered and removed while that write was still queued. The
write then showed the patient again, at version 0 with its original values. An edit of that view inherited a later write's
base version, so it could replace values that the view lacked. The simulation found this as a failure of I13.

A stored flag now ends an admission's effect on visibility at the first page that delivers or removes the patient. The write
is still pushed with `createPatient`, which a restored server may need. An edit of a visible admission has base version 0.
