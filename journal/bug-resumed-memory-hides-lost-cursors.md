# J11: a cluster that is resumed from memory snapshots accepts lost cursors

The developers (models) found it by reasoning; see [restores.md](restores.md). No test resumes real machines.

## Cause

The resumed leader continues its term, so its new entries have the term and indexes of the lost ones.

## Fix

Each partition sums the forward steps between the times of its entries, and a cursor has that reading. The partition keeps the last 64 steps of at least 1 s for each
power of two of their length. Correcting the resumed clock makes such a step, which contains the readings of the lost cursors. The reading depends only on the log, so no
clock error makes a valid cursor look lost. A recognized cursor closes the cluster, and its bases count as lost.

## What remains

Entries that are written before the clock is corrected have the times of the first lost ones. A cursor from that part of the lost history still passes, unless another has
closed the cluster and the operator has declared `--resumed-memory`. So does any lost cursor once 64 later steps of that size have replaced the correction's. An exact check needs a
digest of every entry for as long as cursors live, which was not built. Reviews and export cursors have no reading.

## Tests

`CursorRulesTest.resumedMemoryIsDetectedAfterNewWritesReuseThePositions` and `stepsOfTheLeadersClockLoseNoCursor`. `resumedMemoryIsNotYetDetectedIfTheClockIsNotCorrected` expects the failure that remains.

## Cost

Format: two tables, and a nullable member of the cursor. At most one row is written each second for each replica. Speed was not measured.
