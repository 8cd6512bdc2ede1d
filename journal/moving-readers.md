# Moving readers between replicas

## Problem

In a storm at full size on 12 servers, the fastest node had served its catch-ups after 22 s, most after 30 to 45 s, one after 60 s, and one
that also ran a sweep after over 100 s. It had 3,000 to 6,000 waiting pages while the finished nodes sent only resyncs, and some readers
timed out after 30 s without a byte. Readers moved only on arrival, and only after 48 long pulls of one team, which has about 20.

## Options

| Option | Result |
| --- | --- |
| Equalize the estimated finishing times from the start | Not built. While pushes run, the rate of pulls says little about a node's capacity, and each move adds about 65 ms of building to a team's 190 ms of sending. |
| A replica takes work only when its own backlog is about to end | Chosen. A wrong estimate misplaces a few seconds of work. |
| Count the backlog in readers or pages | Not built. Pages are served in turn, so readers finish together and their rate is known too late. Changes and gains drain steadily. |
| A keepalive that interrupts the wait in the queue | Built first. It missed builds that had started but waited for a worker, so the keepalive now runs beside the wait. |

Both client libraries pull again at the same node when a stream ends after a page, and follow the 421 without a delay. The benchmark's
tablets went to the next replica instead, and now do as the libraries do.

## Measurements

Three nodes with one core each, scale 0.015, 1,500 tablets, TLS, restored data, on a machine whose other cores were all busy. Each row is one run.

| Slow node's core | Moves | Catch-up p50, p99 | Connect and list p99 | Moved from nodes 0, 1 and the slow one |
| --- | --- | --- | --- | --- |
| Shared with the generator | First version | 13.5 s, 23.3 s | 15.2 s | 0, 0, 303 |
| Shared with the generator | Almost off | 8.4 s, 15.0 s | 9.6 s | 0, 0, 35 |
| Shared with five busy loops | First version | 10.8 s, 30.8 s | 16.3 s | 155, 5, 24 |
| Shared with five busy loops | Off | 14.0 s, 21.8 s | 10.9 s | 0, 0, 0 |
| Shared with five busy loops | Final version | 37.4 s, 72.8 s | 33.1 s | 0, 450, 342 |

These runs show no gain. The time to connect, which no move precedes, varied as much as the result, so they cannot rank the versions either.

## Wrong guess

The first version counted accepted work for one second, and never let a follower move a reader. In the third row a fast node moved 155
readers, probably to the slow one, whose backlog looked empty because its readers were still in their handshakes. Accepted work now counts until it
arrives, at most 0.75 s of it is in transit, and each node can move a reader once.

## The state thread

Pulls were 15% of the state thread's samples at full size, and planning was 4%. States and slices are now built in jobs of 16, which was not
measured alone. Planning only a page's first part before it is queued would save about 1%, and was dropped: a roster page that is missing at
the page's turn would cost the reader another pass through the queue.

## Work instead of rates

At full size, 8 to 11 of 48 cores were idle while pulls waited. Six servers with one core each reproduced it at scale 0.03, with a third of the records, four times the storm tablets, and one server stopped for 45 of every 100 ms.
A log of each node's estimates showed three faults:

- The slow node had 10 s of work, but fewer than 100 open pulls, because the rest were still pushes. It offered nothing, while a peer was idle for 3 s.
- For the same reason it took the other node's rate for its own, and accepted about 3 s of work.
- A partition's queue of pushes that had just restarted estimated an hour, which switched offers on and acceptance off at random.

A measured rate shows what the pushes and the links leave, and not what a node can do. The backlog is now nominal CPU time, summed over the node's shards and divided by its speed. A saturated CPU counts as contention.

| Version | In that setup, one run each on a busy machine |
| --- | --- |
| Rates | 1,014 moves. One node's backlog ended 3 s before that of the slow node. |
| Offer from 0.3 s, accept up to 1 s | All six backlogs ended within 2 s, although one had 10 s of work and the others 4 to 9. But 3,236 moves for 4,800 tablets: nodes passed on what they had just accepted. |
| Offer from 0.6 s, accept up to 0.75 s and half of the other's | Kept. 855 moves, and the catch-ups of half of the nodes ended at 11.0 s and the last at 11.4. That build has the later changes to leaders too. |

The machine was 1.6 times slower in the second run, so the catch-up times say nothing. **Wrong guess:** nominal work is enough. Five resyncs whose builds hung were only 0.3 s of it, and stayed (`ResyncBalanceTest`). The time without a finished build now counts too.

At full size, `b7be6329` moved 5,141 readers of 40,000 tablets, 2,122 of them from the last node. Its catch-ups ended at 21.5 s and its resyncs at 26.9 s, beside 18 idle cores, because resyncs of stored bundles never moved.
They now move between a leader and its successor, which both keep bundles. That has only a simulated test.
