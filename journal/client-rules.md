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

Queued writes of 0.1.0 are sent with `hold`. The server's content hash covers only operations, so a repeat still matches.
A store of 0.1.0 does not name its user, so it trusts the first token after the upgrade.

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

In the middle rows, the next cursor would confirm a purge that is not erased, and not pulling would miss later removals. The
client pulls with the cursor from before the purge, and only hides what it receives.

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
