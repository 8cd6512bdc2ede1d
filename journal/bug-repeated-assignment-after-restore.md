# T32: repeating two assignments after a restore returns a patient to its former team

An independent tester (a model) found it. The first had no `sourceVersion`, and the second had the stored one.

## Cause

The first repeat moved the patient and kept the stored version. The second then added access at an equal version, which is ignored. Memberships had the same
fault in the other direction: a repeated revoke without a version outlasted the later grant.

## Fix

While the cluster is closed, the directory remembers the teams that a target had apart from such unversioned repeats. A call with the stored version may add those again, and no others.

## Rejected

- Applying every equal version while closed: a grant that had lost against a revoke of the same version would win in the repeat.
- Lowering the stored version at each unversioned repeat: it stays too low after the opening.

## Test

`RepeatedChangesTest`

## Cost

Format: two operations and a nullable member of the directory's row. One order stays ambiguous: a lost unversioned call, followed by a versioned duplicate that was ignored. The manual
therefore says to leave ignored calls out.
