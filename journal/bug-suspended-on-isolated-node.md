# A suspended administrator closed the cluster through a node that was cut off

Found by an independent tester (a model). One node of three was cut off during the suspension. The user's `POST cluster/restores` to that node committed when the link returned.

- **Cause.** `SuspensionPoll` accepted the answers of the node's own, outdated replicas. The call then retried at the controller without another check.
- **Fix.** For a change, the poll starts only after the controller has answered. `declare-lost` had the same fault and cannot wait for the controller, so it needs a majority of one of the lost node's groups to answer.
- **Rejected.** A majority of some partition for every cluster call: `GET cluster` must work on a node that is cut off.
- **Cost.** One more round trip while the user's directory is silent. `declare-lost` gets 503 until enough nodes run for one group to use it.
- **Limit.** A node that is cut off still shows that user the cluster's status, which has no patient data. It cannot know of the suspension.
- **Tests.** `SuspendedAdministratorTest.nodeThatWasCutOffDuringTheSuspensionAcceptsNoChange`, which fails without either half. The tester's script passes.
