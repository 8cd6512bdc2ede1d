# T10: copies of the disks joined the original cluster

Found by an independent tester (a model). In a restore drill, a purge that was sent to a copy erased the patient of the original, or the original closed and its nodes exited as diverged.

**Cause.** A copy has the cluster ID and the addresses of the original nodes, and peers compared nothing else.

**Fix.** The handshake and the discovery message carry `RestoreNames`. Two nodes connect only if each knows the configured name of the other, from its own configuration or its history. A copy without a new name is refused by `StartupCheck` while its original answers at the recorded address, and otherwise falls under [the fence of processes](bug-cloned-node.md).

A declared name stays in `log/cluster-view` after the setting is removed, as a second tester suggested. A disk from before that restore then needs the setting again.

**Rejected.** Comparing history IDs would cut off a node whose cache lacks a declaration. Dialing only the seeds after an address change would strand a node whose seeds are out of date.

**Test.** `IdentityTest`, `NettyNetworkTest.connectsOnlyNodesThatKnowEachOthersRestoreName`.

**Cost.** Handshake version 3. A restore needs the name in every `node.yaml`, as its procedure says; a node without it waits. A start at a new address takes up to 3 s longer.
