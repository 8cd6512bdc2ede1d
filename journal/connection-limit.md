# More tablets than connections

## Problem

After an outage, 280,000 tablets reconnect, which is more than the nodes' descriptors. At its limit, a node reset its longest idle connection for each new one. That has two faults:

- If every connection has a waiting push or catch-up, the new one is the only idle one, so an administrator cannot connect.
- In a burst, the idle ones are tablets in their handshake or between two steps. They repeat the handshake and evict others in turn.

## First attempt

From 75% of busy connections, a node refused bulk pushes, and from 90% long pulls, after their removals. That removed the first fault, and no variant below removed the second.
[A queue](#a-queue-without-connections) has replaced the 75%.

## Measurements

5,600 tablets arrived within 6 s at three servers with one core each, `limits.maxConnections` of 700 and 1,100 descriptors, TLS and no warm-up. The generator's pools for live requests took up to 500
of each node's connections. **Each row is one run on a machine with a load average of 50 to 140, so only the counts are comparable.** All finished runs had zero violations.

| Variant | Requests without a response | Catch-up p50; p99, s | p99 of live write; revoke, s |
| --- | --- | --- | --- |
| Evict at once | 82,106 | 39; 51 | 24; 0.3 |
| **Also the scheduler and the refusals** | 185,925 | 66; 82 | 76; 75 |
| Evict only after 1 s of idleness, and stop accepting at the limit | | No tablet was current after 48 s. Stopped. | |
| The same with 5 s | 1,629 | 27; 108 | 24; 1.2 |
| The same with 5 s, and 0.5 s after a pull; the highest load average | | 86% were current after 228 s. Stopped. | |

## Wrong guesses

- **Refusals would suffice.** They never fired, because the evictions kept tablets from getting as far as a push.
- **A second is longer than any step of a client.** A saturated generator, like a slow link, takes longer.
- **One limit of 5 s would do.** Finished tablets then kept the 200 connections that the pools left, and a node accepted only about 40 a second. The kernel's queue then outlasted the handshake timeout, and even `/metrics` was unreachable.

## A queue without connections

The fleet still collapsed with those refusals, for three reasons. Evictions hit tablets in their handshakes. A refused tablet went to the next replica, for another handshake and a forwarded push.
And random retries have no order, so the p99 approaches the time of the whole storm, whereas first come, first served gives that time less the minute of arrivals.

| Choice | Reason |
| --- | --- |
| A device gets a sequence number and a time to return | A held request needs a connection and its body, and a push has only 19 s. |
| The refusal follows the handshake | A reset before it has no `Retry-After`, makes the libraries avoid the node for a minute, and cannot tell a revoke from a tablet. It would also deliver no removals. A kept connection makes each further refusal cheap. |
| The count ahead is the number less the devices that have left | It needs no ordered set, and errs only by the devices that have overtaken. |
| The limit is its maximum for a burst's first 5 s | No rate is known yet, and the reference storm's 3,333 tablets a node should not queue. |
| The code `queued`, with at most a second of jitter | The jitter of `overloaded` is half of the delay, which would undo the order. The 0.4.0 library also halves its pages after `overloaded`. |
| `queuedSeconds` on later requests | After a leader moves, or for a second team, a tablet would wait from the end again. A query needs no new CORS header. Its gain was not measured. |
| A young cursor passes the queue | The fleet's writes made catch-ups of polls, whose p99 was 10.9 s in the first version. |
| Eviction by last use, and otherwise the kernel's queue | Finished tablets free their connections within 0.25 s, which the earlier single limit of 5 s lacked. |

### A fixed limit collapsed on separate machines

The first version admitted 5,000 tablets a node until their pulls had ended. On three servers with 4 cores at scale 0.25, with five generator machines, 22% were current after 139 s.

1. Pushes outrank pulls, so all admitted tablets soon waited for the egress window. At about 130 tablets a second, that takes 38 s.
2. A page in that queue had no keepalive. After 11 s its tablet started a watch, and after 30 s it went to another node. One server answered 50,632 watches, and evicted 157,602 connections.
3. Handshakes outrank pages, and took 55% of the HTTP threads, so the wait grew.

**The wrong guess** was that waiting inside the node is harmless as long as it is in order. Loopback has no full link, so the local run had passed. These changes followed, and were not measured apart:

- The limit is what the node serves in 6 s. A tablet stops counting when it has needed a second for one page, so that slow links do not lower that rate, and after 15 s, so that a partition without a leader blocks no other.
- A page that has waited for 10 s is withdrawn, and follows a keepalive at its old position.
- `Retry-After` may be 60 instead of 20 s, because a waiting tablet that was evicted needs a handshake for each attempt.
- The generator's watches reuse idle connections, as the libraries' do.

In the second run on separate machines, a tablet stopped counting at its first large page. All 70,000 became current with zero violations, but the p50 was 84 s and the p99 200 s. Live writes had a p99 of 0.44 s, revokes of 14 s and polls of 87 s.
Up to 31,744 pulls were open although the limit was about 620 a node, so connections ran out. The state thread serves pulls in turn, which makes the wait for a first page a small part of the whole. A tablet now counts until its pull ends.
That run sent 83 GB, at 0.5 GB/s at best, so these servers need at least 165 s, and a p99 of 60 s needs about 40% more throughput whatever the admission.

### The count missed the node's own backlog

In the third run on separate machines (`6320834c`), all 70,000 became current with zero violations, a p50 of 79 s and a p99 of 173 s. Live writes had a p99 of 0.49 s, revokes of 25 s and polls of 89 s.
The limit stayed at its minimum of 620, but each server had about 8,500 open pulls. Throughput fell from 0.6 to 0.2 GB/s meanwhile, and 33,131 requests got no response.

| Cause | Evidence | Change |
| --- | --- | --- |
| A tablet stopped counting after 15 s, also if the node had delayed it | From 55 to 113 s, a server admitted about 47 tablets a second. 620 in 15 s are 41. | It counts for as long as its pull waits for the node. |
| A pull did not count until the page after its removals, and the second for a slow page included the egress queue | From 21 to 41 s, a server admitted about 190 a second and finished 90. The run cannot tell these two apart. | An admitted tablet's pull counts from its start. Only the time in which its socket is blocked makes a link slow. |
| A poll with a storm's writes became a catch-up, which passed the queue and then waited in order | About 10,000 of the 25,000 open pulls were not those of storm tablets, by the progress of one generator. | While tablets are queued, it is `live`. Without a queue nothing changes, so the reference storm keeps its order. |
| A revoke waited for a new connection, and not at the fence | Every revoke took less than 3 s inside the servers, which evicted 198,376 connections. | Administrators' connections are evicted last. |

**The wrong guess** was that elapsed time shows a slow link or an unavailable partition. Overload takes time too, so it admitted more. The changes were not measured apart.

In the fourth run, with these changes, on the same machines after a restart and the warm-up, the p50 was 62 s, the p99 **141 s** and the maximum 196 s, with zero violations. Live writes had a p99 of 0.35 s, revokes of **0.82 s** and polls of 0.98 s.
A server had about 700 open pulls, and 40 requests got no response. The servers were busy throughout, with 1 of 12 cores idle, and sent 79 GB at 0.3 to 0.6 GB/s. Flushes and the collector took a quarter of the process.

### Runs

`CatchUpQueueTest` has a model in which 24,000 devices arrive within a minute, as on one of twelve servers.

| The node finishes, per second; `maxCatchUps` | All are current after, s | Slowest, s | With all requests held, s | Refusals for each device |
| --- | --- | --- | --- | --- |
| 333; 500 | 72.2 | 12.9 | 12 | 1.1 |
| 200; 500 | 120.0 | 60.3 | 60 | 2.3 |
| 200; 5,000 | 120.0 | 60.3 | 60 | 2.1 |
| 125; 5,000 | 192.0 | 132.1 | 132 | 3.3 |

So a p99 of 60 s needs 200 tablets a second on the slowest server, and no admission rule can do with fewer.

Below, 5,600 tablets with 36 hours of backlog arrived within 6 s at three servers with one core each, TLS and no warm-up. Each row is one run with zero violations on a busy machine,
whose speed varied twofold, and the builds differ in other changes too.

| Build; connections a node | Catch-up p50; p99, s | p99 of live write; poll; revoke, s | Requests without a response; `queued` |
| --- | --- | --- | --- |
| Before; 700 | 19.8; 31.2 | 14.2; 7.8; 14.4 | 63,138; none |
| Fixed limit; 700 | 19.0; 34.7 | 0.18; 10.9; 0.54 | 3; 10,054 |
| Also `queuedSeconds` and young cursors; 700 | 13.9; 21.9 | 0.16; 11.1; 0.55 | 33; 9,412 |
| The limit by rate, until the first page; 16,000 | 7.7; 12.7 | 0.19; 8.7; 0.46 | 5; 3,642 |
| **The limit by rate, until the pull ends**; 16,000, directly after loading | 8.9; 12.3 | 0.23; 8.0; 0.67 | none; 426 |
| Fixed limit; 16,000, and 600 Mbit/s for all responses | 38.5; 75.9 | 57.6; 58.5; 30.5 | 59,922; 3,215 |
| The limit by rate; the same | 38.9; 75.9 | 57.7; 59.1; 60.7 | 56,386; 3,703 |

`overload.yaml` at scale 0.04, with 24 hours of backlog and the same servers and build as the fourth row, had a catch-up p99 of 10.9 s, and 0.22 s for live writes, 3.7 s for polls and 0.26 s for revokes.

## A full link

The last two rows had a cause in the egress window. It counted a reader's bytes for 30 round trips, which is under a millisecond on loopback. Once a queue had formed, each new connection
measured it as its smallest round trip, and so counted as a distant reader. Both made the window admit more as the link's queue grew.

| Option | Verdict |
| --- | --- |
| A minimum for that time | It delays readers behind [stalled ones](http-server.md#bugs), whose acknowledgements take 40 ms. |
| The smoothed round trip, which was the guess | Not built. A connection's first slice has no sample, and the weight of distant readers stays wrong. |
| Count bytes until a later write of any connection is acknowledged | Not built. It needs a FIFO queue, and cannot tell a queue from distance. |
| Count the bytes in the machine's transmit queue, from `SO_MEMINFO` | Not built. The `fq` discipline holds two paced packets of every slow reader there. |
| **Count a reader in full while all its sent packets are in that queue** | A stalled reader has none there, and a paced one has others on the wire. |

2,800 tablets with 36 hours of backlog arrived within 6 s at three servers with one core each. An HTB class gave all responses 400 Mbit/s. Each row is one run with zero violations.

| Build | Catch-up p50; p99, s | p99 of live write; revoke; poll, s | Requests without a response |
| --- | --- | --- | --- |
| Before | 30.9; 73.0 | 38.4; 1.3; 54.6 | 5,186 |
| **After** | 28.5; 72.4 | **0.11; 0.19**; 55.1 | 51 |
| Also [a window of 75 ms](request-classes.md#a-window-of-75-ms), with 2 MiB for each address | 30.9; 73.8 | 0.15; 1.3; 66.7 | 19 |

The link needs 69 s for those 3.4 GB. The polls did not improve, probably because the storm's writes make catch-ups of them. In the case `pages_on_saturated_link`, the link's queue peaked at 2.7 instead of 12.2 MB.

## The fleet's limit

At full size the fleet pulls about 316 GB, which take 65 s at the 4.85 GB/s of [the program without logic](storm-with-node-speeds.md). The tablets arrive for 60 s, so the links permit a p99 of about 5 s.
The processors decide. A p99 of 60 s needs the last tablet to finish at about 120 s, so 40 usable cores have 17 ms for each, with the kernel and the live load. The fourth run took about 28.

These shares of the process are from the second run's profiles, from 20 s on.

| Work | % | What is avoidable |
| --- | --- | --- |
| HTTP threads | 32 | Repeated handshakes of evicted tablets. See also [the profile](http-server.md#what-a-storm-leaves-to-remove). |
| State threads | 26 | |
| Flushes | 11 | Folds, which are 27% of them. The rest writes journal rows, roster pages and blocks, which frees the memory. |
| Collector | 12 | Refining cards, 4.5 |
| Workers | 11 | |
| Compaction | 5 | The images that folds rewrite |

**Folds now wait while pages do.** A journal is then folded from 128 instead of 32 KiB, and merged from four times its usual rows. Purges fold at once, as before. An import has no readers, so it leaves no longer journals.

The runs below had scale 0.025, 14 queued writes for each hour offline, arrivals within 20 s and one core for each server. **The generator's one core was saturated, and the machine's speed varied,** so only ratios within a row count. Each is one run with zero violations.

| Variant | CPU s: state threads | Folds and merges | Refining | Marking and pauses | Collector over state threads |
| --- | --- | --- | --- | --- | --- |
| Before | 42.2 | 1.9 | 4.7 | 16.1 | 0.49 |
| **Postponed folds** | 38.7 | 0 | 3.9 | 14.0 | 0.46 |
| Also a pause goal of 40 ms, with the same young generation | 33.6 | 0 | 1.2 | 14.0 | 0.45 |
| Also a young generation of up to 25% | 25.6 | 0 | 1.2 | 11.6 | 0.50 |

Folds were 1% of that process, and 3% on the separate machines. **Wrong guess:** a longer pause goal would save the refining. The pauses scan the same cards, so the options stay.
Extending a storm's 60 s, so that compactions wait longer, was not built: their rate doubles with each level-0 file anyway.

## Handshakes displaced pages and connections

The first run at full size (`c30631a3` with the window of 75 ms, twelve servers) collapsed. 54% of the 280,000 tablets were current after 271 s. The rate fell from about 1,600 to 600 tablets a second at 15 s.
The counters are from about 320 s, and the profile is that of one server from 20 to 190 s. That server got about 2.3 of its 4 cores, and its peers 2.7.

| Cause | Evidence | Change |
| --- | --- | --- |
| The queue of handshakes never emptied, so pages had a sixth of the HTTP threads' bulk time | Handshakes had 3,997 of its 4,571 samples, and 22% of the process. The limit of catch-ups follows their rate, so its minimum of 620 was a symptom. | Above 15/16 of the connection limit, both get equal time. |
| A connection that waits for its handshake cannot be evicted, so new ones replaced those in use, whose clients then reconnected | Nine servers were at or within 20 of the count at which accepting stops, so they had nothing to evict. They had evicted 186,000 to 279,000 connections each. One had 1,060,723 listen overflows. The backlog itself has no metric, and is inferred. | Above 15/16, a node stops accepting while an eighth of its connections wait for a handshake. |
| A tablet that had to return within seconds lost its connection before those of ended watches and team lists | Many refusals counted only the 620 active tablets as ahead, which gives a delay of a few seconds. One server sent 275,506 responses with status 503. | With a `Retry-After` of up to 8 s, its connection has the same priority as theirs. |
| A request that waits 3 s for its connection starts a watch, which is a handshake on the next node | Each server answered 66,000 to 131,000 watches. | None. It is the clients' rule. |

Nothing changes below 15/16 of the limit. The changes were not measured apart.

Below, 7,000 tablets arrived within 6 s at three servers with one core each, 1,500 connections, TLS and no warm-up. **This does not reproduce the collapse.** The rows are in the order of the runs,
each with zero violations, on a busy machine whose speed varied.

| Build | Catch-up p50; p99, s | p99 of live write; poll; revoke, s | Servers' CPU s | `queued`; `overloaded` |
| --- | --- | --- | --- | --- |
| After | 7.1; 13.5 | 0.20; 5.5; 0.40 | 51 | 1,770; none |
| Before | 15.0; 29.0 | 0.22; 13.7; 0.55 | 93 | 4,059; 190 |
| Before | 12.1; 22.3 | 0.25; 8.4; 0.46 | 65 | 3,469; 267 |
| After | 9.1; 18.6 | 0.21; 6.7; **5.8** | 63 | 3,305; 35 |

The slow revokes of the last run were not examined. An administrator's new connection probably waited in the kernel's queue, which is in order, whereas a node starts every second handshake from the newest.

## Left

- The count ahead is too low by every poll that has passed the queue, so tablets return before their turn. An exact rank would instead count the tablets that another node has served.
- The window sees only the queue of the node's own machine. Behind a slower link on another device, it admits about 1 Gbit/s for each HTTP thread (derived), and that queue can overflow as above.
  The same case expects that failure: the queue reaches 25 MB. A fix needs a congestion controller that tells distance from a queue, for connections that start behind one.
- While no tablet is queued, a poll that has become a catch-up still waits behind the admitted pulls, on a full link for up to a minute.
  Letting it always overtake was not tried: the interrupted catch-ups of a lost server have young cursors too, and their cold builds would compete with live writes.
- An administrator's new connection waits behind the tablets' handshakes.
- Readers that wait for their address's part of the egress window count as waiting for the node, even if their shared link is the limit.
- The generator pulls after its push, whereas the libraries pull at once, and so get their removals before they wait.
