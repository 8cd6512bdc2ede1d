# Open: a held write inherits a future `heldAt`

An independent tester (a model) named it as a lead, and a developer (a model) reproduced it in a unit test. Release 0.3.0 has the same rule.

## Cause

`heldAt` is also the order of a patient's held and discarded writes, so `HomeWriter.createHold` makes it later than the last one. After a write was held while the leader's clock
was ahead, that patient's next writes get times from the future too. `oldestHeldAt` and `epochsync_held_write_age_seconds` use them, so the backlog alert can be late.

## Why it is open

No change of the time alone is right: the true time would sort a write before one that it depends on, and a group is released in that order. The fix is a separate
order in `HeldWrite` and `HeldTotals`, which changes the stored ledgers, rosters, handoffs and backups. It was not attempted.

## Test

`ReviewDecisionTest.arrivalTimeIsNotYetCorrectAfterAClockWasAhead`, which expects its failure
