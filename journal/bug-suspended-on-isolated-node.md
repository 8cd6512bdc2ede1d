# A suspended administrator closed the cluster through a node that was cut off

Found by an independent tester (a model). One node of three was cut off during the suspension. The user's `POST cluster/restores` to that node committed when the link returned.

- **Cause.** `SuspensionPoll` accepted the answers of the node's own, outdated replicas. The call then retried at the controller without another check.
- **Fix.** For a change, the poll starts only after the controller has answered. `declare-lost` had the same fault and cannot wait for the controller, so another node must answer its assessment, and the poll is repeated afterwards.
- **Failed attempt.** `declare-lost` first needed a majority of one of the lost node's groups. That failed `AdminCommandIT.movesReplicasAndDeclaresNodeLost`, which declares a node lost before it starts another, as 0.3.0 permits.
  A second tester (a model) also got 8 of 40 calls through, because the poll preceded the count of nodes, and the link returned between them. That script now passes.
- **Second fix.** A node that waits on copied files [answers the poll](bug-declare-lost-on-copies.md) too. The case's scenario with a moved node failed before that.
- **Open.** If no node with the suspension is reachable, two other nodes accept `declare-lost`: the last scenario of `cases/answers/declare_lost_beside_undecided_copy`. They cannot know of it, and refusing every caller there is the failed attempt.
- **Rejected.** A majority of some partition for every cluster call: `GET cluster` must work on a node that is cut off.
- **Cost.** One more round trip while the user's directory is silent. `declare-lost` gets 503 until a second node runs, and takes up to 1 s longer.
- **Limit.** A node that is cut off still shows that user the cluster's status, which has no patient data. It cannot know of the suspension.
- **Tests.** `SuspendedAdministratorTest.nodeThatWasCutOffDuringTheSuspensionAcceptsNoChange`, which fails without either half, and `declarationAsksTheNodesThatReturnDuringItsAssessment`, which fails without the repeated poll. The first tester's script passes.
