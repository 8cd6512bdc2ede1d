# A suspension from a backup or from 0.3.0 ended with its directory's outage

A developer (a model) found it as the remainder of [T28](bug-suspended-during-failover.md). With every replica of the user's directory down,
the suspended administrator could make cluster calls.

**Cause.** Only a new suspension was sent to all partitions. The first fix asked the operator to repeat the others.

**Fix.** Each leader reads its directory's users once, in `SuspensionBackfill`, and sends each suspension that its own partition's copy lacks.

**Test.** `SuspendedAdministratorTest.suspensionsFromABackupOutlastTheLossOfTheirDirectory`.

**Cost.** A new access operation at feature level 4. A new leader reads its users, 256 at a time, within 2 s of its election. Speed was not measured.
