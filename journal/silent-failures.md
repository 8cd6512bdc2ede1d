# Machines that vanish silently

## Problem

A killed process resets its connections, and clients move on at once. A machine that loses power or its network sends nothing, so each
request to it waited for the read timeout. With one server destroyed in the full-size storm of release 0.1.0, revoke p99 was 31 s and
catch-up p99 68 s, although its partitions had new leaders after 2 s.

A shorter timeout is no fix. A queued push waits 10 s or more in a storm, and a rural link is silent for seconds.

## Options

Only the last was built, so the costs of the others are estimates.

| Option | Outcome |
| --- | --- |
| TCP keepalive with short intervals | A busy node's kernel responds, which is right. Browsers and most Android versions cannot set the intervals, a radio outage looks like a failure, and a frozen process looks alive. |
| An interim response or empty page each second | `fetch` does not report interim responses. It adds 40,000 packets/s to a storm, and a slow link still looks like a failure. |
| Repeat the request at a second node | Doubles the work just when the cluster is overloaded. |
| Poll another node for the controller's view | A request per waiting tablet and interval. If the failed node led the controller, its successor needs 5 s more to call it down. |
| **One long poll at another node, which probes the silent one** | One connection for each client that has waited, and 4 probes/s between each pair of nodes, however many clients wait. It works in browsers. |

The asked node reports a failure only if it reaches the controller. Otherwise an isolated node would send its clients away from
every healthy one. A wrong report costs a repeated request, and never a wrong result.

The first version started every tablet's watch after 5 s. In a storm, most pushes wait longer than that, so the servers made 1.8 times as
many TLS handshakes, at 1.7 ms each. Pulls and large pushes now start theirs after 11 s, which is just after a waiting stream's keepalive.

Streams that follow start no watch, because they are silent most of the time, and 380,000 tablets would double their connections.
They still move after their read timeout.

## Inside the cluster

Each shard remembered the last leader of each partition until a call to it failed. After a silent loss, every such hint cost its own timeout of
1.5 s, also minutes later, and a revoke crosses up to three. A failed call now discards all hints that name its node, and a hint expires after 1.5 s, when the
controller's table is as current. `SilentLossTest` has the slowest of 24 revokes:

| Start of the revokes | Before, s | After, s |
| --- | --- | --- |
| At the loss | 6.1 | under 3.5 |
| 10 s later | 4.6 | under 0.5 |

A first version discarded a hint when the table's leader changed. Revokes 10 s after the loss still took 1.6 s, probably because a table can return to its earlier value.

## Runs

| Cluster | Build | Catch-up p99, s | Revoke p99, s | Live write p99, s |
| --- | --- | --- | --- | --- |
| 4 × 1 core, scale 0.04, short backlog, SIGSTOP at 1 s | Before these changes | 13.1 | 2.8 | 19.7 |
| The same | All of them | 14.5 | 2.8 | 8.2 |
| Full size, one machine cut off at 4 s | With the hints, without the two changes below | 44.8 | 6.7 | 5.1 |

Each is one run with zero violations. Locally, the 11 s of silence set the catch-up p99, and busy hints were corrected at once even before.
The live writes had taken turns on the generator's shared connections, each for one silence, which no real tablet does.

At full size the five elections took 1.6 to 1.9 s. The controller then made seven more transfers to even the counts, so twelve leaders started
cold, and each waited 1.7 s for the lost node's lease before it finished a fence. Transfers now [wait for the storm's end](slow-nodes.md). The index loads of
admitted bulk writes also run ahead of page builds, because their commands hold the admission window. The gain of neither was measured alone.

Not changed: the order of succession ignores leader counts, so one node took three of the five partitions.

## Keepalives before the watch

With 11 s of silence before a watch, the tablets of a lost machine set the storm's p99. A waiting request now gets one byte every 2 s, so 3 s of silence are rare enough to start a watch.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The carrier | Interim responses, which neither `fetch` nor OkHttp reports. An early 200, after which no refusal could follow. | An envelope with the real response inside, for any route |
| The watch | Deleting it. Silence alone cannot tell a lost machine from a radio outage or a slow upload. | It stays, but only a tablet whose node is really silent starts one. The asked node counts the silence from its own earlier probes. |
| The first request of a sync | 3 s. In a healthy storm, 1% of the lists wait over 5 s for their handshakes, and each watch is another handshake. | 5 s, as before |

The cost is an estimate: the full-size storm's requests wait for about 500,000 s in all, so up to 250,000 packets, or 2% of the machines' CPU time. Between the pages of a stream the silence is still 11 s,
because an empty frame there would start the client's timer for a slow page. Neither the cost nor the gain has been measured in a storm.
