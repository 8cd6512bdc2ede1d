# A suspended administrator's cluster calls succeeded during a slow restart of all nodes

Found by an independent tester (a model), with three nodes on one core. The user rotated the cursor key twice.

- **Cause.** While the user's directory is silent, `SuspensionPoll` asks all replicas, and counted no answer as no suspension. One replica that was still loading also failed the answer of its whole shard.
- **Fix.** The call gets 503 unless a replica has answered, and each replica answers by itself.
- **Cost.** No cluster call works while no replica of any partition is reachable and loaded.
- **Limit.** A replica without a leader answers from [its own log](bug-suspension-before-crash.md), which can lack a suspension that was committed without it. Requiring a current answer would block `declare-lost` when it is needed.
- **Test.** `SuspendedAdministratorTest.operatorIsRefusedWhileNoReplicaAnswers`.
