# Slow disks, cut links and isolated nodes

## Problem

Release 0.4.0 survived a dead machine, but some faults that leave every process running stopped work forever. A tester (a model) found three
on real processes. An audit of every timeout and retry in `consensus` and `cluster` found the others.

| Fault | What never ended | Rule now | Test |
| --- | --- | --- | --- |
| Syncs of 1.2 s, one node dead | An election. A candidate dropped its votes after at most 2 s, and two syncs in a row take longer. | A candidate keeps its votes during its next pre-vote. A voter's timeout starts when its vote is durable, and it grants no pre-vote until then. | `SlowDiskTest` of `consensus` |
| All syncs take 2.5 s | Transfers. Each leader counted as stalled, and handed over to a voter that was as slow. | Heartbeat responses carry the sync latency. A leader hands over only to a voter that is four times as fast. | The same |
| The leader's syncs take 1.5 s | Pulls on every replica. The leader applies an entry after its own sync, so it granted each lease too late, and it was below the 2 s of a stall. | Consecutive syncs of over 0.5 s add up to those 2 s. The controller gives a slow voter no leaders. | `SlowDiskTest` of `simulation` |
| A follower's syncs take 1.5 s | Its pulls, which asked for one lease after another and kept their pages' memory | The third late lease in a row fails. That also bounds the reads of the export. | The same |
| A learner's syncs take 0.5 s | Its promotion, and so a repair. It had to be within one heartbeat interval of the commit index. | It gets two of its syncs more. | `SlowDiskTest` of `consensus` |
| All syncs take 1.5 s | A planned transfer, whose timeout was 1 s | The timeout includes six syncs. | The same |
| All syncs take 2.2 s | Handoffs of several chunks while others waited. Each gave up its memory after 2 s, before it had learned where to continue. | That time doubles at each stall. | `SlowHandoffTest` |
| The link from a node to the controller's leader is cut | The repair of the partitions that it led. It counted as dead, so their reports never arrived. | A follower of the controller relays. After the replacement timeout, replicas leave one end of any cut link. | `BlockedRepairTest`, `MembershipTest` |
| A node is isolated | Nothing, but it held each call for 8 to 14.7 s. | After 2.5 s without a serving replica's peers, it fails waiting and new calls. | `RoutedCallTest` |

Two bounds remain. A proposal fails after 10 s and a routed call after 8 s, so with syncs of about 4 s or more callers get 503, although their writes commit.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Elections | A larger cap for the growing timeout. Some disk is slower still, and every split vote would wait longer. | No timeout runs during a sync. |
| A lagging follower | Applying entries before the local sync. A replica's store could then be ahead of its log. | It refuses, and tablets use another replica. |
| A silent routed call | Abandoning the attempt at its timeout. With timeouts of 1.5, 3 and 6 s, a slow leader's work was thrown away twice. | The call is repeated, and the first success of any attempt counts. One timer for each shard checks all waiting calls every 50 ms. |
| When a node refuses | Whenever it is unready. One election in a small cluster would turn a wait of 1 s into a refusal. | Only if its peers or the controller are silent too. |

## Wrong guesses

- **The first replica in the cluster view is the leader.** Without a known leader it is the next in the order of succession. The router took
  that for a change, and then missed the real one. It now compares only leaders that its own replica has heard, if it has one.
- **A call that times out shows a failed node.** Revokes wait 1.7 s for a lost node's lease, so every replica counted as failed, and the router
  chose among all of them, the lost one too. `SilentLossTest` then took 4.1 s instead of 2.7 s. A node that answers a probe no longer counts as failed.
- **One failed probe of each peer means isolation.** A cut of 1 s then failed calls that had survived it before.
- **A relay fixes the cut link.** It kept the node `up`, so nothing was replaced, and partitions stayed on two replicas.
