# T11: a copy of a running node formed a second majority

Found by an independent tester (a model). After one network cut, both sides acknowledged the same versions.

**Cause.** Peers took any new process for a restart, and accepted the earlier one again when it reconnected. The restart guard assumes that it is gone.

**Fix.** `ProcessRegistry` fences one of two processes with a node ID for good: the new one if another answers at the node's address, and otherwise the earlier one. Fences precede further frames on every connection and are stored, because a voter that has restarted, or that the guard has skipped, would otherwise accept the earlier process. A fenced process exits. The guard and its model are unchanged: the transport now keeps their assumption.

**Rejected.** Ordering processes by their start time, which a suspended machine misreports.

**Test.** `NettyNetworkTest`: `secondProcessHaltsWhileTheFirstRespondsAtTheNodesAddress`, `replacedProcessIsRefusedByNodeThatHasNotSeenItsReplacement`, `nodeRemembersTheProcessOfAPeerAcrossItsRestart`.

**Cost.** One more connection for each new process of a peer, which delays it by up to 3 s if its address is silent. The file `log/peer-processes`, of at most 64 KiB of fences. No connection waits for that file, so a fence is lost if every node that has it crashes before writing it. Speed was not measured.
