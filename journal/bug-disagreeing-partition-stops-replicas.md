# The answer to a lost request stops every replica of its receiver

An independent tester (a model) found it, with disks that were copied 1 s apart. The cluster closed, and partitions that its export needs lost their leaders.

**Cause.** The [comparison of sequences](bug-majority-loss-breaks-revokes.md) withheld only the messages of the partition with the loss. Its peer delivered a report of an operation that it no longer had.

**Fix.** A leader accepts no message from a partition that it has not compared, and none at all once the cluster is closed permanently.

A third partition could [still deliver such an answer](bug-answer-precedes-evidence-of-loss.md).

**Test.** `LostHistoryTest.partitionOnAnOldDiskAppliesNoAnswerToALostRequest`

**Cost.** A message to a new leader can need one more attempt. That was not measured.
