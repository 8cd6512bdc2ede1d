# With 4 nodes, one copied data directory and one failed node block the repair

**Found by** an independent tester (a model). Promises O7 and D4. No data was lost.

**How it showed.** Four nodes in zones a, a, b and c. Node 0 was stopped and started on a copy of its data directory, and node 1 failed meanwhile.
If node 1 stayed down, node 0 stayed unready, and every partition ran on 2 of 3 replicas until a fifth node was added and node 1 was removed.
If node 1 returned with an empty disk, the cluster closed as after a restore. With a plain restart of node 0, neither happened.

**Cause.** Since 6c8e56f3, `CopyCheck.isMove` needed current files on more than half of the nodes that have voters. The dead node counted until its replicas had moved,
and their only destination was node 0, which started no replica before the decision. With the empty disk, two of four nodes without current files closed the cluster.

**Fix.** A majority of a group's voters on current files includes a voter of each commit, so that group has lost nothing.

- If every partition and the controller have such a majority, the copy counts as moved, whatever the number of other nodes. The renewal of markers waits by the same rule.
- Otherwise the undecided copy starts the replicas of those partitions that have one, and takes over the dead node's. That covers four nodes without zones.

Without zones, some partitions have both nodes. They wait for the dead node or its `declare-lost`, as after a plain restart, and the copy serves no client until then.
If that node returns empty, the cluster still closes: its disks equal those of a restore in place during which the other two nodes had been down since the copy.

**A regression.** An independent tester (a model) started two of three nodes on copies from before a drain. Their cached placements counted the drained node as a current voter, so they
were taken for moved, and served purged text. A copy now decides nothing while a peer has newer placements (`copies_from_before_drain`, which failed before that).

**Rejected.**

- Accepting exactly half undoes 6c8e56f3, without which a restore of half of the nodes is not detected.
- Not counting dead nodes lets a restored node take a restore for a move while other restored nodes are down.

**Tests.** Both scenarios of `moved_node_blocks_repair`, and `CopiedFilesTest.undecidedCopyRepairsThePartitionsWithAMajorityOfCurrentVoters`. Each failed before the fix.

**Cost.** With zones of unequal sizes, a revoke can wait for more nodes to renew their markers, still for at most 1 s.
