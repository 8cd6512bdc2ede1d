# The HTTP server

## Problem

The HTTP layer has three requirements that a plain Netty pipeline does not meet.

1. The [fence](fence.md) needs a lease check before each system call, and must know when TCP has acknowledged a page.
2. Thousands of handshakes and gigabytes of pages share an I/O thread with live writes, which have 25 ms.
3. Memory must stay bounded when 10,000 readers stop reading.

## Method

Unless a row says otherwise: one node with TLS pinned to 2 cores of an AMD EPYC virtual machine, `wrk` or a Python
client on 2 others, loopback, and CPU time per thread from `/proc`. The team has 1,500 patients and a backlog of 64,800
changes (2.0 MB compressed). Other jobs kept the machine's load average at 30 to 70 on 32 cores, so absolute costs are high
and vary by up to a factor of two. Only differences that repeat in alternating runs count. These probes checked statuses
and sizes, not contents.

## An exact send gate

| Option | Result |
| --- | --- |
| Check the lease in a handler before `writeAndFlush` | Not exact. Netty writes the rest of a buffer on `EPOLLOUT` without calling a handler, however much later that is. |
| Write to the descriptor ourselves | Exact, but needs our own polling and TLS plumbing. Not built. |
| **Wrap each encrypted buffer in a `FileRegion`** | Netty calls `transferTo` for every attempt, so the check is the last step before `send`. The region's own frames are 0.5% of the I/O thread's samples during egress. |

- A page is delivered when the bytes written, less `SIOCOUTQ`, pass its end. The queue is polled every 400 ms, and every
  5 ms during an abort.
- Setting `SO_LINGER` to 0 at the abort is too late. Netty closes a socket by itself on end of input or an error, and the
  kernel would then go on sending a queue that nobody can inspect. So the option is 0 from the start, and an orderly
  close is a `shutdown` followed by waiting for the client.
- A page can be withdrawn only until its first slice is encrypted, because TLS cannot skip a record.

## Live writes during a burst

One connection pushes a mutation every 5 ms while `wrk` opens 1,500 connections that pull in a loop. Latencies are
corrected for the pushes that a stall skips. Each row is the range of six runs; rows 1 and 2 alternated, and so did
rows 3 and 4.

| | Scheduling on the I/O thread | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- |
| 1 | One FIFO queue | 69 to 220 | 747 to 1,130 |
| 2 | Slices and each `ClientHello` in a second queue that runs 0.5 ms between polls | 4.1 to 5.2 | 61 to 251 |
| 3 | As 2, with the egress window, and not counting the final close of all connections | 3.4 to 5.0 | 102 to 241 |
| 4 | **Also the client's `Finished` and its first request** | 2.6 to 4.2 | 12 to 37 |

The wrong guess in row 2 was that only the key exchange is expensive. The second flight issues session tickets and the first
request verifies a token, and hundreds of those sockets become readable in one poll. Deferred continuations go to the front
of the queue, so that the first tablets do not wait for the last handshake.

Bodies above 4 KiB are parsed on a worker. With 7 MB pushes arriving back to back, the live p50 was 31 to 40 ms with parsing
on the I/O thread and 5 to 9 ms with the worker. The p99 was 150 to 232 ms against 47 to 194 ms (three runs each).

## Egress

CPU time of the whole process for 100 connections that pull the same backlog, alternating with nginx 1.22 (OpenSSL 3.0,
AES-128-GCM, one worker) serving those bytes as a file:

| Build | epochsync (ms per MB) | nginx (ms per MB) |
| --- | --- | --- |
| Before the egress window | 1.10, 0.75, 0.78 | 1.14, 0.99, 1.02 |
| With it | 0.90, 0.87, 0.80 | 1.96, 1.58, 1.56 |

nginx did not change between the rows, so the second shows the machine's noise; take 1.0 to 1.3 times nginx from the first.
The I/O thread spends 45% in the kernel, 12% in AES-GCM (BoringSSL uses VAES) and 12% copying from the heap and out of
BoringSSL. This kernel has no TLS offload.

| Change | I/O thread (ms per MB) | Decision |
| --- | --- | --- |
| 128 KiB slices, each encrypted into one buffer, and `TCP_NOTSENT_LOWAT` of 64 KiB | 0.86 to 1.01 | Kept. |
| Netty's default of one buffer per 16 KiB record, which means one system call each | 1.37 (one run) | |
| `TCP_NOTSENT_LOWAT` of 512 KiB | 0.85 (one run) | No clear gain, and more to drain at a revoke. |

### Slice size

CPU time of the HTTP, state and log threads for one warm catch-up of [the comparison with peers](peers.md), as the median of 20. The variants
of each column alternated within one process.

| Slice | First process, ms | Second process, ms |
| --- | --- | --- |
| 64 KiB | 824 | |
| 128 KiB | 778 | 776 |
| 128 KiB from Netty's pooled allocator | 787 | |
| 256 KiB | 678 | 736 |
| 512 KiB, with pages of 1 MiB | 663 | |
| **From 128 to 512 KiB, while the socket has not blocked and the egress window has room** | | 733 |

The means of the second column are 771, 736 and 751. A fixed large size was rejected: Netty sends the rest of a slice without asking the
egress window, and a stalled reader retains its slice. The effect on live writes in a storm was not measured by itself.

## Connections

A connection with a handshake, a new token, a team listing and an empty pull costs the I/O thread 0.7 to 1.1 ms in
bursts of 1,667. We expected interpreted code to dominate the first burst, but it cost only about 20% more than later ones.
The JIT compiler is the larger cost: 1.5 ms per connection in each of the first two bursts, and 0 to 0.6 ms later. A synthetic
warm-up at start came [later](jit-warm-up.md).

Netty's epoll listener accepted one connection for each poll. It reports the new descriptor as a byte count, and its check for more data takes that for a
short read. A review had read the limit as 16, and raising `MAX_MESSAGES_PER_READ` changed nothing: with 100 connections queued behind a blocked
thread, one poll still accepted one. With `respectMaybeMoreData(false)` it accepts all, up to 1,024. The gain in a storm was not measured.

BoringSSL sends its session tickets with the first response, and Netty cuts them into buffers of that response's size. `SocketWriter` now merges small
buffers, so a first response takes one TCP segment instead of four.

The team listing and the pull's body no longer go through Jackson's object mapper. Encoding the listing was 4% of the I/O
thread's samples; the gain was not measured by itself. BoringSSL negotiates the hybrid ML-KEM key exchange with clients that
offer it. The whole exchange is 1% of a storm's samples, so it stays on.

## Batching

A live push cost the HTTP threads 130 to 165 µs, and no function more than a few. Three threads each woke for single requests, with cold caches.

Two nodes ran at once on the same 3 cores, together with their generators. Each had 2,000 pushes/s and 133 polls/s. The table has each
variant's CPU time relative to three threads that do not wait, in the last 10 s of one run.

| I/O threads | Wait between polls | HTTP | State thread | HTTP wake-ups |
| --- | --- | --- | --- | --- |
| 1 | None | 0.83 | 0.95 | 0.66 |
| 3 | 5 ms | 0.84 | 0.92 | 0.40 |
| 1 | 5 ms | 0.60 | 0.78 | 0.17 |
| **2** | **Until about 16 events, at most 10 ms** | **0.71** | **0.83** | 0.30 |

The last row also has a later build's other changes: socket queries reuse their buffer, which had been 3% of the HTTP samples, and constant paths
are looked up in a map.

An earlier attempt on separate machines, with three threads and 4 ms, had gained too little to keep. One thread is cheapest, but in a storm it
would also run every handshake and all egress, so the default is one for two processors. A loop waits only while the machine is over 50% busy and
it has no bulk work. That adds up to 20 ms to a live write, whose latency was not measured by itself.

## What a storm leaves to remove

In the [full-size storm](storm-with-node-speeds.md), the HTTP threads took 149 of 498 CPU s. These are shares of their 1,553 samples on three servers, from -2 to 18 s. **Nothing here was changed,** because no avoidable part reaches 2% of the process.

| Work | % | Finding |
| --- | --- | --- |
| Handshakes | 14 | ML-KEM is 4 of them, and stays because recorded traffic has patients' data. The signature is 1.6. |
| `send` | 12 | One call for a small response or a slice |
| Encryption | 9 | AES-GCM is 2.2, and BoringSSL's copy and allocation for each record about 3. |
| Copying pages into a slice | 7 | Encrypting from the cache would save the copy, but not its cache misses. |
| `TCP_INFO` | 4 | The fence and the egress window need it. |
| Tokens | 3 | They were the suspect. |
| Parsing HTTP | 3 | |

Before the storm, a live write costs these threads about 100 µs, and no function but `send` and `recv` has 2%. It takes up to four packets, because the kernel acknowledges a request after at most 40 ms, which no socket option extends.

**A poll's p99 included the generator's handshakes.** Its shared pool grew during the storm, and one poll could open a connection for each of its two requests. A tablet that polls every minute keeps its connection, so the generator now
[opens them in advance](load-generator.md#slow-generator-machines). That changes the measurement and not the server. Giving resumed TLS sessions precedence was rejected, because a tablet that was offline for a night resumes too.

## Parsing pushes

CPU time and allocation per mutation of 206 bytes, in pushes of 108, parser alone, three alternating runs:

| Parser | ns | Bytes |
| --- | --- | --- |
| Jackson's streaming parser | 1,570 to 1,830 | 1,750 |
| A tokenizer on the UTF-8 bytes | 970 to 1,380 | 1,000 |
| And a lookup table for identifiers | 1,220 to 1,550 | 1,000 |
| **And scanning strings eight bytes at a time** | 960 to 1,110 | 1,000 to 1,110 |

The table's own gain is below the noise, although its function was the top entry of the profile. The tokenizer exists
for correctness (first bug below). A differential test compares it with Jackson on 200,000 corrupted texts. Parsing large
pushes is now 0.5% of a storm's samples, so writing operations straight into their binary form was not tried.

## JSON pulls

This was the worst gap. Pages have 4,096 changes (0.9 MB).

| | Worker (ms per MB) | MB/s of one node |
| --- | --- | --- |
| Transcode for each reader | 4.7 to 4.9 | 180 to 200 |
| **Share each frame's text, keyed by the identity of its payload** | 0.03 | 1,310 to 1,380 |

Every read in the second row is a cache hit. A miss still pays for transcoding, of which formatting commit times was 17%; the
date is now formatted once per minute of commit time (not measured by itself).

Stalled JSON readers first retained their encoded part, and the oldest were reset at the budget. On a 1 GiB heap, that left 181
of 10,000 connected, and it would equally have reset slow but healthy tablets. Queueing for memory would instead let stalled
readers block the others. Now a part is only weakly reachable between slices and is encoded again if it was collected, and all
10,000 stay connected.

## Other calls

One client, one call at a time, on a node that had just started:

| Call | Small | Large |
| --- | --- | --- |
| Push | 1 mutation: 1.8 to 2.7 ms | 108 mutations: 4.6 to 5.4 ms |
| JSON pull | 1 change: 0.9 to 1.2 ms | See above. |
| Import | 30 records: 7.5 to 8 ms | 5.8 MB requests: 41,000 to 64,000 records/s |
| Batch of reassignments | 1 call: 14 to 20 ms | 4,500 calls: 1.8 to 3.2 s |

In the large import and batch, the HTTP worker used 10 to 15% and under 5% of the CPU time. The state thread and the JIT
compiler used most of the rest.

## Overload on a 1 GiB heap

| Input | Result |
| --- | --- |
| A body of 9 MiB; of 100 MiB | 413 after 15 ms; after 157 ms, including the upload |
| 8 MiB of `[`; of random bytes | 400 after 109 ms; after 29 ms |
| A value nested 4,000,000 deep; a number of 8,000,000 digits | Rejected after 160 ms; after 28 ms |
| 200 concurrent bodies of 8 MB | 36 answered, 164 got 503 |
| 10,000 stalled binary readers | 217 MB of heap, 199 MB of direct buffers and 0.96 GB in the kernel. The median of another tablet's connect, push and two pulls stayed at 40 to 60 ms. |
| A reassignment that affects all of them | Acknowledged after 0.6 to 1.0 s, with every connection reset |

The run was repeated on `c7829f2`, with two such nodes on the machine at once. Every refusal took at most 0.41 s. In five rounds of 10,000 stalled
binary or JSON readers, the old generation held at most 397 MB. Another tablet's sync had a median of 44 to 51 ms, against 48 to 53 ms without them.
The slowest of each round's 20 syncs took 0.1 to 6.1 s, and the reassignment 0.6 to 1.1 s. The probe had expected more than 2 MB, but columnar
blocks need 1.7 MB, so it now checks that the stream's cursor is at the head.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| An escaped lone surrogate in a member name, as JavaScript writes for a truncated emoji, made Jackson fail the whole push with 400. That would block a tablet's queue for good. | `PushParserTest` | The tokenizer. |
| Jackson's syntax errors quoted a part of a field value. | Reading the code | Errors name only a byte position. |
| A mutation of 800,000 fields, or 1,000,000 unset names, was built and sorted before it was rejected: 1.5 s and 2.4 s. | The overload run | Building stops at the limit: 0.13 s and 0.36 s. |
| The egress window counted stalled readers, whose acknowledgements are late. Another tablet waited 42.8 s behind 10,000 of them, against 0.09 s without the window. | Repeating the overload run | Bytes beyond a reader's receive window do not count: 0.11 s. |
| TLS contexts were not released on close. | The tests with Netty's leak detection on every object | Released. |

That egress fix was complete only for readers with small receive buffers (4 KiB). With Linux's default buffers, 10,000 readers
that stall within 20 s still delayed the first pull after them by 13.6 s. Counting a sender for 15 ms instead of 100 ms reduced
that to 2.0 s. Counting it for at most 30 of its own round trips, which was kept, reduced it to 0.08 to 0.12 s for both buffer
sizes and for JSON. Round trips on loopback take microseconds, so this says little about distant readers that stall; they can
count for the full 100 ms, with a lower weight, and were not tested.
