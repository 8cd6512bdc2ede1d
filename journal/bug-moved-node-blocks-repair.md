# With 4 nodes, one copied data directory and one failed node block the repair (open)

**Found by** an independent tester (a model). Promises O7 and D4. No data was lost.

**How it showed.** Four nodes in zones a, a, b and c. Node 0 was stopped and started on a copy of its data directory, and node 1 failed meanwhile.
If node 1 stayed down, node 0 stayed unready, and every partition ran on 2 of 3 replicas until a fifth node was added and node 1 was removed.
If node 1 returned with an empty disk, the cluster closed as after a restore. With a plain restart of node 0, neither happened.

**Cause.** Since 6c8e56f3, `CopyCheck.isMove` needs current files on more than half of the nodes that have voters. The dead node counts until its replicas have moved,
and their only destination is node 0, which starts no replica before the decision. With the empty disk, `isRestore(2, 4)` is true.

**What was tried.** The first variant was reproduced, and three fixes were assessed by reading. None was implemented, for lack of time to test it.

- Accepting exactly half undoes 6c8e56f3, without which a restore of half of the nodes is not detected. That is worse than this outage.
- Not counting dead nodes lets a restored node take a restore for a move while other restored nodes are down.
- Deciding for each partition, by a majority of its voters on current files, would end both variants, and is the likely fix. It changes the detection of restores,
  and needs the simulation's runs with outdated placements.

**Test.** `moved_node_blocks_repair`, expected to fail. It covers the first variant.
