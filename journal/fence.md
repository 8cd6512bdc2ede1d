# The fence

## Problem

A page that passed its access check can stay unsent for seconds, in a worker queue, behind a slow reader or in a
paused process. A revoke must not be acknowledged while such a page can still arrive.

## Options

| Option | Revoke latency | Defect |
| --- | --- | --- |
| Check at the start of a pull only | none | Queued and half-sent pages leak. |
| ReadIndex before every socket write | none | 1.4 to 2.3 ms of round trip per write on the test machines, and the kernel's queue still leaks. |
| Always wait for a lease period | 1.7 s | Misses the 1 s requirement. |
| Wait for every replica | a round trip | One dead follower blocks all revokes. |
| **Leases, with holders asked to clear their gates** | a round trip; 1.7 s if a holder is unreachable | Assumes bounded clock drift. |

The lease is 1.5 s because a revoke must be acknowledged within 4 s of a leader's death: up to 2 s of election, then
1.725 s in which the dead leader may hold a lease.

## Cases found by reasoning before the first run

- **A new lease revives an aborted page.** A holder is paused, its lease lapses and the revoke is acknowledged. It
  wakes, applies the removal, and gives the half-sent page its drain time. If a new lease arrives in that time, the
  page continues. Making each new lease wait for the drain would stall all pulls of the partition for 150 ms after
  each removal. Instead, an aborted page keeps the lease that it had at the abort.
- **A holder that the next leader does not know.** A learner whose admission is not committed could get a lease, and
  the next leader's log may lack that admission. A leader commits an empty entry before its first grant under a new
  configuration.
- **A new leader need not always wait.** It asks all current members. Only a member that was removed less than a lease
  period ago forces the full wait.
- **A lagging holder need not catch up first.** If its gate is empty, it notes the index, answers at once, and admits
  no page until it has applied that index.
- **A lease must outlast the kernel's queue.** The gate renews while any page is unacknowledged, and resets those
  connections 250 ms before the lease would end.

## The fence overlaps the report

In the full-size storm, revokes took 1.4 s at p99. Each one-way message between two saturated nodes waits in several queues, so the count of
sequential messages decides.

| Step of a revoke | Messages before | After |
| --- | --- | --- |
| Reading the directory leader's clock | 2 | 2 |
| The call, and the commit of the request | 3 | 3 |
| The delivery to the team, and its commit | 3 | 3 |
| The report, and its commit | 3 | 3 |
| The fence: request, confirmation of leadership, gates, response | 6 | 0; the gates and the notice take 3, beside the report |
| The commit of the completion, and the response | 3 | 3 |
| **Total** | 20 | 14 |

`AccessLatencyTest` has three nodes, so some of these are local. It measured 22.3 and 21.9 mean delays for a revoke and a purge before, and 17.3 and 16.8 after.
A purge of a shared patient has 3 more messages. A move has 19 and gained nothing, because its fence already overlapped the announcement.

| Not built | Reason |
| --- | --- |
| Hold the report until its fence has ended | As many messages and one commit fewer, but mirrored writes would wait behind it in the outbox. |
| Acknowledge before the completion commits | The audit event and the purge's status would appear after the acknowledgement. |
| Keep a clock sample for longer | It helps only frequent calls, and a step of the leader's clock would extend more deadlines. |

## A frozen server

A frozen process cannot reset its connections, and its kernel goes on sending. The probe starts three nodes and 480 readers of
one node: binary and JSON, pages of 8 to 555 KB, receive buffers from 4 KiB to the default. They stop reading, or drop their
incoming packets (`IP_MINTTL`). It then sends SIGSTOP, reassigns the patients through another node, and resumes the readers
after the acknowledgement. One run of each, as plain / TLS:

| Readers | Pages completed late, before | Late bytes, before | Pages, after | Bytes, after |
| --- | --- | --- | --- | --- |
| Stalled | 135 / 123 | 15.2 / 13.6 MB | 0 / 0 | 264 / 264, at most 1 for each reader |
| Cut off | 297 / 294 | 29.0 / 28.7 MB | 0 / 0 | 0 / 0 |

| Option | Decision |
| --- | --- |
| Write up to the receive window, and poll it | Not built. Epoll has no event for the window, and with an empty queue TCP does not probe for a lost window update. |
| **One byte beyond the window, with `TCP_NOTSENT_LOWAT` 1** | That byte makes TCP probe, and the socket becomes writable when it leaves. |
| **Hold back the last 64 bytes of a page** | On a slow link the congestion window is the limit, and the receive window alone would let seconds of data queue. If the receive window ends inside those bytes, it is polled; a lost window update then costs a timeout. |
| A fixed `TCP_USER_TIMEOUT` below the lease | Not built. It would drop every connection whose radio pauses for a second. |
| **A short timeout that the running process extends** | The poll of the delivery tracker does it. |

### Cost

One TLS node, and 32 Python readers that each connect and pull 2 MB in a loop, on three shared cores at a load average near 27.
Ranges of four alternating runs. The readers limit the loopback throughput.

| Link | Build | MB/s | I/O thread, ms per MB | System calls per MB |
| --- | --- | --- | --- | --- |
| Loopback | Before | 227 to 308 | 1.69 to 2.26 | 63 to 64 |
| | After | 243 to 270 | 2.36 to 2.50 | 118 to 122 |
| 1 Gbit/s, MTU 1500 | Before | 118 to 119 | 3.29 to 3.83 | 157 to 162 |
| | After | 118 | 3.87 to 4.22 | 205 to 212 |

The I/O thread's median cost rose by 21% and 12%. Nearly all added calls are `getsockopt` and `setsockopt`; sends rose by at most
2 per MB. A first version kept the low watermark at 1 and held back the end of every slice. It needed 107 to 109 calls on
loopback, but 245 to 262 calls and 4.8 to 4.9 ms per MB at 1 Gbit/s (two runs). Caching the window's edge, which would save
`getsockopt` calls, was not tried. The effect on a storm was not measured.

Slow links were emulated with a TUN device, with 8 readers each. No pull failed. Median seconds, as CUBIC / BBR:

| Link | Before | After |
| --- | --- | --- |
| 64 kbit/s, round trip 1.2 s, 3% loss | 18.5 / 19.8 | 18.4 / 20.4 |
| 1 Mbit/s, 300 ms, 2% loss, cut for 5 s | 16.7 / 13.8 | 13.7 / 12.7 |
| 10 Mbit/s, 50 ms | 2.1 / 2.1 | 2.1 / 2.1 |
| 100 ms, receive buffer of 32 KiB | 5.9 / 6.0 | 6.0 / 6.2 |

## A frozen server after a radio outage

Release 0.2.0 documented that the kernel of a frozen node stops retransmitting after about 1.2 s. That holds only on a link with a short
measured round trip. The probe puts one TLS node and one reader in two network namespaces, joined by a TUN relay with a round trip of 50 ms
(Linux 7.3). The relay first delays one page, as a radio that buffers does. It then drops the packets of a second page of 2 KB, while the
node gets SIGSTOP. One run of each:

| Earlier delay | Loss after the freeze | Kernel's RTO | Page completed after the freeze |
| --- | --- | --- | --- |
| None | 0.5 s | 0.26 s | 1.0 s |
| None | 2 s | 0.26 s | Never; the last segment left at 0.9 s |
| 2 s | 1 s | 3.8 s | 1.1 s |
| 5 s | 1 s | 9.3 s | 2.6 s |
| 10 s | 1 s | 18.6 s | 5.0 s |
| 22 s | 1 s | 40.8 s | 10.5 s |
| 22 s | 20 s | 41.0 s | 52.7 s |

The wrong guess was that `TCP_USER_TIMEOUT` is a deadline. The kernel checks it only when the retransmission timer fires, and counts it from
the first retransmission. The times fit a tail loss probe at twice the smoothed round trip, and a retransmission one RTO later. Each
acknowledgement that makes progress also restarts the count. Release 0.3.0 has none of these options:

| Option | Defect |
| --- | --- |
| `TCP_RTO_MAX_MS` | It needs Linux 6.15, its minimum of 1 s leaves the end beyond the lease, and a queue of more than 1 s on a slow link would cause spurious retransmissions. |
| Reset a connection whose RTO exceeds the lease | A link with a round trip above about 0.5 s would never get a page. |
| Write the end of a page only after the rest is acknowledged | It costs a round trip for each page, and the end itself can be lost and retransmitted. |
| A revoke waits for the longest RTO | A dead node would delay revokes by two minutes. |
| A POSIX timer that kills the frozen process | It closes the gap, but turns every pause of 1.5 s into a restart. |
| A second process that holds every socket, or an eBPF egress filter | A frozen container stops the first too, and the second needs privileges. |

Release 0.4.0 has the second process; see [bug-frozen-node-completes-page.md](bug-frozen-node-completes-page.md).
