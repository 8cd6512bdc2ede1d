# J11: a cluster that is resumed from memory snapshots accepts lost cursors

The developers (models) found it by reasoning; see [restores.md](restores.md). No test resumes real machines.

## Cause

The resumed leader continues its term, so its new entries have the term and indexes of the lost ones.

## First attempt

Each partition sums the forward steps between the times of its entries, and a cursor has that reading. Correcting the resumed clock makes a long step, which contains the readings of
the lost cursors. But entries from before the correction have the times of the first lost ones, so those cursors passed. Reviews and export cursors had no reading.

## Fix

Each partition hashes its log: the time of every entry, and the authors, patients and request IDs of its commands. It stores 32 bits for every entry, and cursors, reviews and export cursors carry
those of their position. The hash depends only on the log, so replicas agree. A recognized cursor closes the cluster, and its bases count as lost.

Storing only some entries was rejected: any entry can be the last one before the snapshot. A checksum of the whole entry would keep bits of purged values.

## Limits

- A lost position passes with a probability of 1 in 4 billion. One that is over 134 million entries old is checked only by the clock.
- A cursor beyond the end of the resumed term is recognized, but looks like one after a restore of disks, where that whole term is shared. One fingerprint cannot show where
  two histories part. So the procedure still declares `--resumed-memory`, which makes every base count as lost.

## Tests

`CursorRulesTest` (both `resumedMemoryIsDetected` tests, `everyCursorSurvivesCheckpointsAndReloads` and `stepsOfTheLeadersClockLoseNoCursor`),
`ExportTest.refusesACursorWhosePositionResumedMemoryHasReused` and `RestoreApiTest.reviewOfAnotherEntryAtTheSamePositionReleasesNothing`

## Cost

Format: four tables, nullable members of both cursors, and a fourth part of a review's `history`. Each entry takes 4 bytes, up to 512 MiB for each replica. An old cursor
needs a read of 1 KiB, and a push asks the team's leader unless that page is cached. Speed was not measured.
