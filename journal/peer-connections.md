# Fences travel with messages, and idle connections close

## Problem

In release 0.4.0 a connection stayed open for good, so each node ended with one to every other node, and with two if both had dialed: 41 connections with 24 idle nodes, and 126 with 72.
Every node sent each new [process fence](bug-cloned-node.md) on each connection at once, which is N² packets for one restart. Each new connection carried all fences, up to 64 KiB each way.

## What must stay

A node that has heard from a new process, also through others, refuses the earlier one. So a fence must precede each later frame. Nothing requires that it arrives without one.

## Decision

- A connection remembers which fences it has carried, and writes the others ahead of its next frame, in the same packet. A restart causes no packet between two other nodes.
- The handshake has the sum of the fenced process IDs. If the sums are equal, the connection carries no list.
- A connection closes after 2 to 4 minutes without a frame. One side sends an empty control frame and stops sending, and the other closes after its queued frames. No frame is lost and no call fails.

## Rejected

- **Fences only for the nodes that share a group.** A node without the fence can meet the earlier process after the later one. If the later one then misses a probe, that node fences the wrong process.
- **Closing the socket without a notice.** A request that crosses it is lost, and its caller waits for a timeout of 1.5 s.
- **A timeout of seconds.** A new connection costs a TLS handshake on both main state threads, and an idle one only memory. In a large cluster, two nodes that share no group exchange a message every few minutes.

## A failure

The first version also closed an ending connection at its next idle check, without waiting for the peer. A test that runs those checks in a row then lost a frame on a busy machine. TCP's timeout already covers a peer that has vanished.

## Eviction

Several peers fence the same process with different sequences. Full lists would then evict different fences, and their sums would differ for good. All nodes now keep the highest sequence.

## Cost

A replaced process that is connected to a node which has not met its successor is disconnected with the next heartbeats, instead of at once. Each node still stores each fence.
The end of a process is no longer reported to a node that has had no contact with it for minutes. Nodes that share a group are never idle.

## Tests

`NettyNetworkTest`: `fenceIsSentOnlyWithTheNextFrame`, `newConnectionCarriesTheFencesOnlyIfThePeerHasOthers`, `registriesEvictTheSameFencesWhateverTheirOrder`,
`idleConnectionClosesAfterTheFramesInFlight` and `closingIdleConnectionsLosesNoFrameAndReportsNoFailure`
