# An answer that precedes the evidence of a loss stops every replica of its receiver

The simulation found it once, as "has a report but no operation". 121 runs with other seeds and delays passed. Starting one node 10 s late reproduces it.

**Cause.** A move goes from the directory to the old home, and the new home reports it. If the directory has lost the move, its [sequences](bug-disagreeing-partition-stops-replicas.md) still agree with those of the new home.
Only a comparison with the old home proves the loss. The report could commit before that closed the cluster, and applying it threw on every replica.

**Fix.** A delivery ends before a report without an operation, a message about a patient or a copy that does not exist, or a mirrored change that does not have the next version. The message stays in its outbox.
The sender retries with a backoff, and logs a lasting failure.

A handoff to a mirror with another version failed the check of `PatientCopy.takeOver` in the same way. The mirror now refuses the last chunk, and the sender retries with a backoff.
A check of the announcement would not do, because a former home that has lost the move can send a change after it.

**What remains.** A report of a lost operation can count for a later one on the same target, until the cluster closes.

**Tests.** `LostHistoryTest.answerThatPrecedesTheEvidenceOfALossStopsNoReplica`, `LostStateDeliveryTest` and `HandoffTest.mirrorWithAnotherVersionRefusesTheLastChunk`

**Cost.** A second lookup for each of these messages. That was not measured.
