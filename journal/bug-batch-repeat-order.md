# T33: the repeat of a batch ran calls out of order

Found by an independent tester (a model). A team's creation got 503, the assignment to it 404, and the next assignment 200. The repeat ran
the first assignment last.

**Cause.** A batch went on after a refusal, which nothing stored.

**Fix.** While a team creation of the batch is unfinished, a 404 becomes 503, which stops that target's later calls. Before the batch goes
on after any other 404 or 409, it stores the refusal in the target's directory under the call's own ID, so a repeat gets the refusal or 409.
A status of 500 now stops the later calls too.

**Test.** `BatchTest.callThatMayNeedAnUnfinishedTeamStopsTheLaterCallsOfItsTarget`,
`AdminCallTest.repeatedBatchDoesNotRunARefusedCallAfterItsSuccessor`, and the case `batch_repeat_order`.

**Cost.** The operation `RecordStatus`, and one commit for each refused call that has a successor.
