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
