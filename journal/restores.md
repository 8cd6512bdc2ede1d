# Lost histories and replay

## Problem

A base version passed after a restore if it was committed before a cutoff time. The cutoff came from one partition's clock and the commit time from
another's, so a home whose clock was further behind let a reissued version pass. A restored cluster also served purged data at once, and tablets had
deleted the only copies of acknowledged notes.

## Which versions have survived

| Option | Result |
| --- | --- |
| Hold every write with a lost cursor | Safe, but a day's notes of all tablets need a review. |
| A random stamp for each version, in every change and state | Exact, but each change grows by bytes that do not compress. |
| Record every patient's version when the operator declares the restore | Unsafe if the nodes start first and a tablet writes, which is the likely order. It is used only for a restore into an empty cluster. |
| Record a patient's version at its first write of each term | One more row for each written patient, just when a storm follows a restart. |
| **Record each team's feed offset at the start of each term** | Chosen. Writes do no more work. The feed gives the patient's first later version. It asks the cursor's team and not the home, so it compares nothing across partitions. |

A term's ID alone does not make the whole term shared: after a restore, a leader can commit entries that the lost history's leader had dropped. A
cursor therefore has the last index of each earlier term that it names.

## Without a declaration

A cluster that starts on copies of all its disks has exactly the state that it would have had after a long outage at the time of the copy. No rule inside it can refuse one
and serve the other, so the evidence must come from outside.

| Evidence | Result |
| --- | --- |
| A tablet's signed cursor from the lost history | Proves the restore, but only if such a tablet comes first. Closing on it would end the service that tablets get today after a restore. At first it only raised an alert; [now it closes the cluster](bug-undeclared-restore-serves-purged-data.md). |
| The inode or birth time of the data directory | Snapshots of block devices keep both, and moving a node changes them. It now closes the cluster if a majority of the nodes has changed. |
| **A backup's cursors** | Chosen. They are ahead of the cluster, and their backup has the lost purges. It leaves the seconds until its next request. Waiting for the backup at each start would close those, and make a power failure's end depend on the backup's machine. |

The backup closes the cluster and lists the lost calls, but does not repeat them. Its archive lacks the last second, and the order relative to calls in the new history is the operator's decision.

## Resumed memory

A cluster whose memory is resumed continues its terms, with other entries at the same indexes. Any identity that is drawn before the snapshot is equal in
both histories, so a cursor must name something that changes with every entry, and the server must keep that for as long as cursors live. At 4 bytes and 100
entries a second, that is 35 MB a day for each replica of each partition, and a cold read for every returning tablet's pulls and pushes. These are estimates; it was not
built. A digest at every 4,096th entry would only shorten the window.

A jump of the wall clock is no evidence either. A resumed guest's clocks both continue until its time service steps one, and it serves meanwhile. A term that started at the
jump would draw its ID from generators that the snapshot has too, and would bring back no purge. A running backup does see the shorter log, if it asks before that has grown again.

[The times of entries](bug-resumed-memory-hides-lost-cursors.md) now expose most lost cursors.

At first the procedure only forbade resuming memory, and a declaration did not repair it. A declaration can now say that memory was resumed. Each partition then forgets its
terms, which invalidates cursors, reviews and export cursors by the one check that they share. Doing that for every declaration would hold a day's notes of all tablets.

## Replay

| Question | Choice | Alternative |
| --- | --- | --- |
| How does a tablet learn of a restore? | A header on every response. | A `resync` comes too late for a revoked tablet, whose `remove` erases the writes. |
| Which own writes move from a base into `after`? | All that are at its top. The server then checks the lowered base against the restored version. | Asking for the restored version gives the same outcomes, and needs a further request state in both clients. |
| Is an acknowledged version the write's own? | Only if it is above the copy's at the time of the push. | Before a pull has shown a restore, the copy can have another change with that number. |
| Which writes are unanswered? | Those up to one stored key timestamp. After a failure, an empty push comes first. | Marking every attempt would hold all notes from the outage, because a browser cannot tell a refused connection from a lost response. |
| What does a review's overwrite name? | The log position of the review. | A hash of the shown records would refuse it after any change to them. |

The mark costs the client one more transaction before a push with new writes.

## What the tests found

`RestoreTest` fails in 2 of 12 seeds without the check of restored versions, and in all 12 without retained writes. Once the write test required the replay of lost notes,
3 of 120 seeds showed that the TypeScript client dropped an applied note that was queued before its patient's admission: it had no team, so no copy was expected.
