# J10, J13: a frozen node's kernel completes a page after a revoke

The developers (models) found it with a relay that delays packets: a page completed up to 53 s after its node was stopped. See
[fence.md](fence.md#a-frozen-server-after-a-radio-outage).

## Cause

The kernel retransmits a page that it has accepted, and a revoke waits only for the frozen node's lease. A thread that was paused
between its lease check and its system call also made that write when it resumed.

## Fix

A second process, `LeaseWatchdog`, gets a descriptor of each socket before its first record data. Before each write, the node stores the
lease's end and a flag "writing" in shared memory, and only then checks the lease. From 40 ms before that end, the watchdog disconnects
the socket (`connect` with `AF_UNSPEC`) if the flag is set or bytes are unacknowledged. That discards the send queue, and a later write
fails. The node loses only connections that it would have reset itself on resuming, and no node is killed.

| Option | Decision |
| --- | --- |
| A timer that kills the node | Rejected. A long collection, or a stall of a host, would kill healthy nodes, possibly a majority. |
| That timer only as a backstop, extended by the watchdog | Rejected. It would cover a paused container, but cannot tell one from a stalled host. |
| `pidfd_getfd` in place of passed descriptors | Rejected. It needs Linux 5.6 and the permission to trace the node. |
| A socket option | None is a deadline; see [fence.md](fence.md#a-frozen-server-after-a-radio-outage). |

The watchdog's descriptor keeps a closed socket alive, so `SO_LINGER` 0 no longer discarded the queue at `close`. The node therefore
disconnects first, on every path: its own resets, the end of the input, a failed write and its shutdown.

## Each trigger

| Trigger | Result |
| --- | --- |
| `SIGSTOP` of the node or its process group, a collection, a blocked I/O thread | Fixed, on a link of any round trip. |
| A pause between the lease check and the system call | Fixed. |
| The watchdog is frozen too, as by `docker pause` or a suspended machine | Fixed [in both client libraries](#late-pages-in-the-clients). Open for other clients: `frozen_container_completes_page`. |
| A packet in the network, or a proxy that has acknowledged the page | No sender can prevent it. |
| The leader's clock is over 15% faster | No protocol with a bounded wait can prevent it. |

**Packets and proxies.** Let the last packet of a page leave while its reader has access, and let the reader stay silent. The cluster sees
the same in two runs: in one the reader has lost its link for good, and in the other the packet is delayed. A revoke must be acknowledged
in the first, or an offline tablet would block it. It is then acknowledged at the same time in the second, where the packet arrives
later. No message can overtake the packet for certain. A proxy that acknowledges and keeps bytes is such a network.

**Clocks and suspended machines.** A leader cannot tell a dead holder from one that is cut off, so after some finite wait it must
acknowledge. A holder whose clocks run slowly enough, or stand still, observes the same as in a run without that wait, where it sends
the page. Any wait therefore assumes a bound on clock rates. Without one, a dead node would block every revoke.

## A failed attempt for frozen containers

A prototype gave the watchdog a POSIX timer with `SIGKILL`, which each scan set to 50 ms after the earliest lease end of its sockets. Its death killed the node too,
through a pipe with `F_SETOWN`, `F_SETSIG` and `O_ASYNC`. The timer therefore fired only if the watchdog did not run either. It was not kept:

| Trial | Result |
| --- | --- |
| `frozen_container_completes_page` | It still fails. The freeze follows the write within one scan, before the timer is set. |
| The same, with the freeze 50 ms later | The page is not delivered, and the node is dead. |
| A JVM with such a timer as process 1 of its PID namespace, as `deploy/Dockerfile` runs the node | It survives. The kernel drops a `SIGKILL` that comes from inside the namespace. |
| The time from the timer to the reset of a stopped JVM's connection, with heaps of 1, 4 and 12 GiB, three runs each | 33 to 34, 54 to 64 and 102 to 122 ms with huge pages. 207 to 219, 580 to 705 and 1,999 to 2,109 ms without. A revoke waits only 225 ms beyond the lease. |

The wrong guess was that a kill is immediate: the kernel frees the memory before it closes the sockets. To close the first gap, each page would wait for a scan of the watchdog,
and the image would need an init process. The last gap would stay on hosts without huge pages. Every stall of a whole host through a lease's end would then kill its serving nodes at once.

## Late pages in the clients

The clients refuse what the server cannot stop. A binary page with record data carries the end of its lease, counted from the arrival of the request. That also dates a page of a followed
stream, and does not count the time in the server's queues. The libraries of all releases accept those bytes, and no other client gets them, because a strict decoder could refuse them. A client counts from before the request left, on both of its clocks, so it errs towards "late". It stores a late page only after a pull
with that page's cursor and no token has shown no removal of its data. That pull starts after the page has arrived, so it reports every removal that was acknowledged before the arrival.

| Risk | Decision |
| --- | --- |
| The confirmation is slow too | It has no data, and needs no lease: its ReadIndex follows the page's arrival. |
| Constant removals starve a slow link | Only a removal of the page's patients or team discards it, or a list of over 256, which can be incomplete. |
| A sync ends between the page and its confirmation | The page stays in memory for the next sync, which then pulls once more. It does not outlive the process. |
| A stream that is ended wastes what is in flight | Pages are pulled singly from the first late one to the head. |
| A tablet wakes offline, with a change and then a removal in its socket buffer | The response is read for 200 ms more, and its removals are stored without their cursor. A listener can get such a notice twice. |
| The confirmation always fails | After four requests the page is pulled again, which also brings the removals. |
| A gateway refuses pulls without a token with a lasting status, or the owner has no device ID | The page is stored unconfirmed, as before. Otherwise a slow link would never get one. |

This does not change what arrives, nor help other clients. The server has no such means: whatever completes a page, be it a last byte or a key that decrypts it, is itself in a send queue when
the container freezes. A deadline in the kernel needs an eBPF filter, and so privileges. A leader's clock that is too fast still ends a lease early.

A punctual page costs about 2 bytes and no request. A late page costs two round trips, and the first one of a response also a new connection. That is usual on a slow link and with a slow store. The
TypeScript client cannot see when its request leaves, so the time to connect counts too.

## Cost

One more JVM for each node, with 50 MiB resident and 0.3% of a core in a storm of 200 tablets, which had no needless reset. Each connection with record data costs a `sendmsg` and a `connect`, and each write two stores to shared memory.
The effect on a full storm was not measured. While a killed watchdog restarts, responses with record data are reset.

## Tests

`cases/answers/frozen_node_completes_page` and `LeaseWatchdogTest`. Check I10 of the simulation no longer exempts the send queue of a paused
node; its sockets model the watchdog.

In `cases/answers/clients_refuse_page_of_frozen_node`, the kernel of a frozen node and watchdog retransmits a page to both real clients after the revoke. Both showed it before the fix, and neither does with it.
`LatePageTest` and `late-pages.test.js` have the rules above. The simulation's tablets have no owner, so they confirm nothing.
