# T32: repeating two assignments after a restore returns a patient to its former team

An independent tester (a model) found it. The first assignment had no `sourceVersion`, and the second had the stored one.

## Cause

The first repeat moved the patient and kept the stored version. The second then added access at an equal version, which is ignored.

## Fix

While the cluster is closed, the directory remembers the teams that a patient had before an unversioned call returned it to former teams. A call with the stored version
may add those again, and no others.

## Rejected

- Applying every equal version while closed: a grant that had lost against a revoke of the same version would win in the repeat.
- Lowering the stored version at each unversioned repeat: it stays too low after the opening.
- Remembering the teams before any unversioned call, also for memberships. That was the first fix, and [caused a leak](bug-stale-grant-while-closed.md).

## Test

`RepeatedChangesTest.repeatOfVersionedAndUnversionedCallsEndsInTheRestoredAccess`

## Cost

Format: one operation, and a nullable member of the directory's row.

One ambiguity cannot be removed. Take the history "south without a version, north with version 5". Its repeat, and a new move to south that a duplicate of version 5
follows, are the same calls on the same state, and need opposite results. The repeat is part of the documented procedure, so it wins, and the manual says to pause the system of record.

No rule on the calls can separate the two. The state is the same restored one, and a call has no time or ID except an optional `Idempotency-Key`. So a rule gives both histories one result, and "north" leaks in one as "south" does in the other. The case `duplicate_assignment_while_closed` shows the losing history, and is expected to fail.
