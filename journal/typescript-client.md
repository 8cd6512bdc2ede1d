# Storage layout and fault handling of the TypeScript client

## Problem

A tablet is current only when it has stored its backlog, so a slow client cancels a fast server. The first design stored
each patient as a log of operations in the server's encoding. A page added one segment row and rewrote one header row
for each patient that it touched, and a log was folded into one state when its changes outweighed its base. A row for
each record was rejected without measurement, because it needs a read and a write for almost every change.

That design scaled badly. In Chromium, 30,000 changes ran at 21,600/s but 500,000 at 9,200/s, which is 55 s. This was
the worst gap.

## Method

`npm run benchmark -- --recording FILE` replays the same recorded responses into a new store on disk. The team has 1,500
patients of 30 records with 32 fields. Each change picks its patient independently, with a skew, so each page of about
12,000 changes touches nearly every patient. Writes that arrive in visits would touch fewer.

The five versions ran alternately, three times each, pinned to 2 cores of a 32-core machine whose load average was 28
to 61. Differences below about 25% are noise.

## Changes

Each row adds one change to the row above. Times are for 500,000 changes, in seconds: the median, then the range.

| Version | Node.js | Own gain | Chromium | Own gain | Rows written or deleted |
| --- | --- | --- | --- | --- | --- |
| First design | 15.4 (14.4 to 16.6) | | 54.5 (51.4 to 56.8) | | 173,182 |
| 1. A fold copies values as byte ranges instead of decoding them | 12.0 (9.9 to 12.2) | 1.3x | 40.8 (37.1 to 49.2) | 1.3x | 173,182 |
| 2. Short ASCII bypasses `TextDecoder` and `TextEncoder`; names are cached | 6.5 (6.5 to 7.1) | 1.8x | 32.7 (32.3 to 43.3) | 1.2x | 173,182 |
| 3. Pages that have already arrived share a transaction | 2.7 (2.6 to 3.0) | 2.4x | 5.1 (4.0 to 5.3) | 6.5x | 10,868 |
| 4. One row holds 32 headers | 2.1 (1.9 to 2.2) | 1.3x | 4.0 (3.6 to 4.4) | 1.3x | 6,516 |

Small backlogs in Chromium, as medians in milliseconds:

| | First design | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| 1 change | 7 | 6 | 5 | 11 | 10 |
| 1,000 changes | 187 | 206 | 206 | 219 | 107 |
| 30,000 changes | 1,392 | 1,326 | 1,621 | 525 | 396 |
| Open the store | 53 | 50 | 44 | 45 | 14 |

**The wrong guess** was that string conversion in folds dominated, so changes 1 and 2 came first. That held in Node.js.
In Chromium they left 33 s, and timing the store's calls showed 25 s in commits and 4 s in reads: IndexedDB costs about
150 µs for each row written or deleted. Only fewer rows could help.

Change 1 by itself slowed reads in Node.js, from 113 to 218 ms for 100 patients, because a read builds its maps twice.
Change 2 brought that back to 108 ms.

A replay from memory favors change 3, because every page has always arrived. With the stream paced at 20 Mbit/s into an
unbounded buffer, where the transfer alone takes 3.6 s, the final version used 10 transactions in Node.js (5.2, 5.2 and
6.3 s) and 5 in Chromium (7.9, 8.4 and 8.7 s), against 3 unpaced and 42 without batching. Batches grow only when the
client is slower than its link. Larger pages would save the same rows, but a lost connection would cost more, and
removals would wait for more bytes. A page with a removal ends its batch at once.

## What remains

- 1,000 changes run at only 9,300/s in Chromium, because most of them are their patient's only change and cost a row.
  Segments shared by several patients would fix that, but every removal would then rewrite other patients' data. At
  0.1 s, it was not built.
- The SQLite store rewrites its file after a page with removals: 0.3 s here with `VACUUM`, and 0.5 s
  [in place](#erasure-on-a-nearly-full-disk). `secure_delete` would be cheaper, but in the
  Java client's erasure test it left purged data in the file after 30 of 1,000 purges.

## Bugs found

All were found by reading the code against the protocol and the Java client, before the first run on a cluster.

| Bug | Fix |
| --- | --- |
| A following client never presented a newer cursor, so it stayed in a purge's `pendingDevices`. | It pulls again after a purge. |
| No listener learned that a team had exceeded `maxOfflineDurationMillis`, so an open page kept showing it. | Each transaction reports changes of visibility, and a timer runs one at least every minute. |
| Pages that were already buffered were applied after an abort. | The transport checks the signal before each batch. |
| The client sent its token over plain HTTP to any host. | Plain HTTP is accepted only for loopback. |

The browser test on 2 cores found one bug in the demo page: a change that arrived while a click was being rendered
superseded that render and restored the old selection. The requested patient is now kept across renders, and a test
forces the race.

## Removals and writes under faults

Release 0.1.0 opened one stream for each team, trusted `AbortSignal` for its timeouts, and stored a removal only
together with its page. Each of these could keep a revoked patient visible.

| Problem | Choice | Rejected |
| --- | --- | --- |
| Node.js forgets a request's signal at a garbage collection, so a read from a paused node never ended. | Each wait races its own timer, and the body is cancelled through its reader. | Keeping the `Request` alive depends on undici's internals, and fails with a replaced `fetch`. |
| Chromium has 6 connections for a node, for all tabs. | 3 streams and 2 polls. Web Locks limit all tabs to 4 streams. A poll first asks for 16 KiB, which holds the removals. | Plain turns make a removal wait for every other team's 1 MiB page. |
| `fetch` reports neither the connect nor upload progress. | A full batch gets 8 s more, so halving the batch halves the assumed rate, down to 1 KB/s. There is no separate connect timeout. | A fixed 1 KB/s would wait over 8 minutes for a paused node. |
| The store fails while a removal or a push result arrives. | The change is kept as an idempotent action, which is replayed on the store's rows before each later transaction. The cursor stays behind, so no purge is confirmed early. | An overlay of rows corrupts the store if a commit that timed out did reach the disk. |
| A restored server has lost an acknowledged write. | It stops being shown when a pull that began after the acknowledgement is current. | `history_changed` is not sent if the cursor is older than the backup. |

Two instances of overwriting an unseen value were found by reasoning, and are in the shared fixtures. A queued write
hides a newer value of its field, so a second edit of that field inherits its base version. And a held write that a
restored server has lost is not queued again if its author has corrected it.

**The wrong guess** was that a 512 KiB reserve file suffices for a removal on a full disk. On a tmpfs with a 20 MB store,
deleting all or every second row (of 500 or 20,000 bytes) with 0 or 3 MB free:

| Version | Of 8 combinations |
| --- | --- |
| One transaction, after deleting the reserve | 3 committed |
| The transaction records the keys, and halving steps delete them | 8 committed, but only 2 deleted all rows |
| Also a checkpoint before each step | 8 deleted all rows, in 0.10 to 0.35 s |

A failed write leaves a log that fills the disk. If an earlier commit in that log needs the database file to grow, no
checkpoint can complete, and the log's space is never returned.

## Erasure on a nearly full disk

Release 0.2.0 ran `VACUUM` after a removal. That needs free space for a copy of the store, and with `temp_store = MEMORY`
as much memory. Without the space it only zeroed the deleted rows, and confirmed the purge although earlier, ordinary
deletes had left the text in free pages.

| Option | Result |
| --- | --- |
| Keep `VACUUM`, and stay pending without space | Not built. A nearly full tablet would keep purged text indefinitely. |
| `VACUUM INTO` and a rename | Not built. It saves the memory but not the space, and drops the file lock for a moment. |
| Zero the unused bytes of each page from outside SQLite | Not built. It parses the file format, and races with SQLite's cache. |
| Move all rows to new tables in steps, with `secure_delete`, then allocate and free every free page | Chosen |

One erasure in a store of 13 KB rows, alternately, three times each, on 3 cores at a load average of 27 to 36:

| Store | `VACUUM` | Its added peak memory | In place | Its added peak memory |
| --- | --- | --- | --- | --- |
| 20 MB | 189, 242, 275 ms | 21 MB | 233, 286, 299 ms | 16 MB |
| 200 MB | 1,532, 1,593, 1,681 ms | 214 MB | 1,990, 2,067, 2,359 ms | 33 MB |

It is about 1.3 times slower, and the file does not shrink. On a tmpfs with the 20 MB store and 10 MB, 1 MB, 100 KB or no
space free, release 0.2.0 left the text in the file each time. The new rewrite erased it each time, in 0.13 to 0.33 s.

IndexedDB offers no erasure of files, so a browser never confirms. Encrypting the rows under a key that can be deleted
would re-encrypt the store at each removal, and would still leave the plain text of migrated stores.

## The removal marker

Release 0.2.0 set a flag in `localStorage` when a removal could not be committed. Chromium writes that to the same full
disk, seconds later. A flag that is set for as long as the client is open or pulling would work, but every closed tab
would then hide all patients from a nurse who is offline. So the clear state is written in advance, and setting the
marker deletes it: it truncates a file.

The browser's first such marker was a Cache Storage entry. With Chromium's profile on a tmpfs that was kept full, the removed patient stayed hidden in 4 of 4 restarts: after a
normal exit and after `SIGKILL`, each with and without freeing space first. On that disk an IndexedDB commit did not fail
but blocked until the timeout. Chromium does not sync the deletion, so a power loss before the file system's next commit
can undo it. A copy of the block device of a full ext4 file system, taken right after setting both kinds of marker, had the
cache entry again, while a file of the origin private file system stayed empty. That file has replaced the entry. It needs a
worker, because only a synchronous access handle truncates in place and syncs. Chromium cannot open the file on a disk that is full
at the start, but it could not open IndexedDB there either. With this file and a three-node cluster, the same four restarts showed no removed patient:
the store did not open while the disk was full, and afterwards hid its team until a pull.

Two platforms have no call that syncs a truncation.

| Platform | Option | Result |
| --- | --- | --- |
| Expo | Truncate with expo-file-system | A copy of the block device of a full ext4 file system had the old length. |
| | Overwrite a page of a second database | SQLite syncs it, but a copy-on-write file system needs space for it. Not built. |
| | Roll back an open transaction in `journal_mode = TRUNCATE` | Closing the connection at the application's exit would set the marker too. Not built. |
| | The same in `PERSIST`, with a `journal_size_limit` of 0 only for that rollback | Chosen. The copy of the block device had the marker set, and one taken just before had it clear. |
| WebKitGTK | Set a flag in `localStorage` | It is neither synced nor writable on a full disk. |
| | Commit a session ID at the start, and record a clean end in `localStorage` | Chosen: losing that item hides the data. A page cannot tell a crash from a power loss, so a crash hides it too. |

Both need one write when the store opens. The first version refused to open if that failed, which kept queued notes from being
pushed and protected nothing: a store that was refused shows its old data at the next start too. It now opens with the markers set, and
stores that without a sync. Every commit of such a session therefore also records that they are set: the session ID in WebKitGTK, and a
segment for each marker in Expo. Before that segment, a session could pull, fail to commit a removal, and lose its marker in a power loss.

A session that commits nothing cannot be protected. After a power loss, its disk can equal that of a store on which it never ran, and that store
must show its patients offline. Not pulling would leave the same disk. Such a session confirms no removal, so a purge still lists the device as pending.

Expo's store first opened in the document directory, which both systems back up. expo-file-system 59.0.5 and expo-sqlite 59.0.4 have no
call for a backup exclusion, and the system can evict queued writes from the cache directory. A native module could not be tested without a device, so the application must name a directory.

## Forms and dependencies

A view's `version` holds, for each record, the last own write of each field and of its deletion, and the writes on which
no later one depends. The same summary is kept for the saves since any form was opened. A chain of saves thus has one to
three entries in `after`, where listing every shown write would be quadratic.

Release 0.2.0 compared each new write with the patient's whole queue. For writes to one record in a store in memory,
as the range of three runs in seconds:

| Writes | Queue them, 0.2.0 | Queue them now | Push them, 0.2.0 | Push them now |
| --- | --- | --- | --- | --- |
| 2,500 | 1.1 to 1.4 | 0.5 to 0.6 | 0.12 to 0.16 | 0.25 to 0.31 |
| 10,000 | 29 to 38 | 1.3 to 1.5 | 0.4 to 0.5 | 0.9 to 1.5 |
| 40,000 | | 5.3 to 5.6 | | 6.9 to 8.1 |

The first version pushed 40,000 in 10.8 s, because each response and each status request scanned the queue. An index of
dependents and one listing for each status pass removed those scans. Selecting a push still scans once for each 512 KiB.
