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

## The duplicate while closed

Take the history "south without a version, north with version 5". Its repeat, and a new move to south that a duplicate of version 5 follows, are the same calls on the same state,
and need opposite results. The first proof stopped there, and missed two things: a call has a user, and it can be refused.

**Fixed for different users.** One operator repeats the calls, while a duplicate comes from the system of record. The directory therefore remembers who made the move, and the versioned
call of anyone else gets 409 (`RepeatedChangesTest.duplicateUndoesNoMoveToAFormerTeam`). A repeat by two users must send that call again without its version.
Format: a nullable member of the row, and a status.

**For one user,** release 0.4.0 applied both calls. Each possible answer fails a repeat that follows the manual of 0.3.0:

| Rule | What fails |
| --- | --- |
| Apply both calls | The duplicate returns the patient to north. |
| Ignore or refuse the second call | The repeat ends in south, which is this bug again. |
| Refuse the first call | The repeat of a lost move to south, which no call follows, ends in north. When the first call arrives, that history looks the same. |
| Refuse either, and refuse the opening until an operator decides | Nothing leaks, but the documented procedure no longer opens the cluster. |

**The attempt.** Refusing the first call with 409 was built, because it undoes no acknowledged call, and was run on a real process:

| History | Expected | Applying both | Refusing the first call |
| --- | --- | --- | --- |
| Both calls are repeated | north | north | north |
| A new move and a duplicate | south | north | north, after a 409 for the move |
| The repeat of a lost move | south | south | north, after a 409 |

It was undone. The second history still ends in north, and the third, which needs no duplicate, newly leaves the chart with the former team. The caller could not
complete its move either: any sequence of present calls that overrides the refusal can itself be a repeat that version 5 follows.
`RepeatedChangesTest.repeatOfALostMoveToAFormerTeamIsApplied` keeps the third history working.

**Fixed for one user, from feature level 5.** That proof missed a third input: a backup's audit trail has the calls that the operator is told to repeat. The restore gives the directory
each patient's assignments since `repeat since`, if there are several. A move counts as a repeat only if it matches one of them that has a successor, and each matches once. After any other
move, the versioned call gets 409 and undoes nothing.

Copies of disks have no such time, so there the repeat of both calls gets the 409 too, and the operator sends the second again without its version. That changes the procedure of 0.4.0. It was
chosen because a refusal tells its caller, and an undone move tells nobody.

Format: a restore item, and a nullable member of the row. Tests: `RepeatedChangesTest.duplicateUndoesNoMoveToAFormerTeam`, and the cases `duplicate_assignment_while_closed` and
`repeated_assignment_after_restore`.
