# Calls that failed between their steps gave wrong results when they were repeated

A developer (a model) found these as the remainder of [T105](bug-repeated-calls.md), by abandoning each call before each of its steps.

| Call | Result of the repeat | Fix |
| --- | --- | --- |
| A stop of the export that reached some partitions, then a new start | 200, and only the other streams stopped | Starts and stops commit in partition 0 first, and go on only if its setting is still theirs. |
| A truncation | `changed: false` | A dry run predicts the result, which is stored before the effect. |
| A sweep | A count of 0 purges | The count is stored before the effect. |

**Wrong guess.** Storing the sweep's count between marking the purges and calling the coordinator was too late: the marks alone start it.

An independent tester (a model) then showed that a start and a stop that overlap could still leave some streams recording, in 5 of 150 tries. Each call now reads
partition 0 again after its commits, and copies a setting that has changed meanwhile.

Another one found that the stored prediction counted as a part of a batch, and was refused at half the [limit of keys](bug-idempotency-keys-fill-heap.md). It has its own kind of key now.

**Test.** `InterruptedCallTest` and `CallKeyLimitTest`.

**Cost.** One more round to all partitions for each call, and two more commits for a truncation or sweep with a key. Speed was not measured.
