# Only a restart compares a partition with all others

## Problem

Each new leader [compared its sequences](bug-majority-loss-breaks-revokes.md) with every other partition. With 4,096 partitions, the loss of a zone would cause 5.6 million exchanges, each with a confirmation of leadership on both sides.

## Decision

A partition loses committed entries only if most of its replicas restart, and it then has no leader. The first leader afterwards has either restarted itself or has been probed without a leader, and records every peer as unchecked in its first entry.
Leaders call the recorded peers until all have answered. Any other peer is compared before the first message of the term, in either direction, as before.

- The record was also made by any leader within 3 s of its own start, such as a restarted node that gets its leaders back. A replica that has followed an established leader now makes none, because that leader's first entry has the record if one is needed.
- A follower still counted its leader as alive for 0.8 s after that had restarted, unless it saw the closed port. The comparison after each election had covered this. A probe from the leader now ends that time.
- A message from an unchecked peer waits for the comparison. It was refused, which made the sender count the whole node as failed.
- The calls to the partitions of one node start together, so they share a frame.

## Rejected

Skipping the comparison before a term's first message. A majority that is resumed from memory snapshots does not restart, and only that comparison finds its reused sequences.

## Cost

The first message between two partitions after an election of either waits for one exchange. Before, that was usually done already. A cold start still compares each pair.

## Tests

`LostHistoryTest`, with `rollbackOfAMajorityClosesALargeClusterWhoseOtherNodesKeepRunning` on 12 nodes, and `NodeGrowthTest`
