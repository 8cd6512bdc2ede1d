# Why the queued writes do not end at 8 s

## Problem

A tablet pulls only after its push. [At full size](storm-after-scheduler.md), the median server finished the 4.3 million queued writes at 14.3 s, at a peak of 359,000 a second. A catch-up p99 of 15 s
seemed to need their end at 8 s. **That is missed, and no kind of work was removed.** `b7be6329` reaches 424,000 a second, and has 90% of them done at about 12 s.

## The roofline

| Resource | The queued writes need | Least time on 12 servers |
| --- | --- | --- |
| Log and peer links | 80 bytes on three replicas | Under 0.3 s |
| Memory latency | 16 cache lines to decide and 6 on each replica, at 370 ns each without any overlap: 12.6 µs | 1.1 s of 48 cores |
| State threads, measured | About 5 cores above the live load's, at 424,000 a second: 12 µs, with the pulls' planning | 2.7 s of the 24 threads' time that the live load leaves |

So a queued write costs about what its cache misses cost. The writes are slow because a state thread gets only 0.43 of a core: from 4 to 8 s, the state threads ran on 10.3 cores, and waited for 11.3. HTTP had 8.7, workers 4.3, the kernel and the tunnel 13.3,
the hypervisor 6.6, and 3.2 were idle. The state threads are a fifth of the machines, and half of that is the live load. **Free queued writes would shorten the storm by about a tenth.** Ending them sooner otherwise only moves the pulls' work behind them.

A profile of two servers at the full load, from 2 to 12 s, has these shares of the state threads. No method has over 4.2%.

| Work | Share |
| --- | --- |
| Applying awaited entries, and completing their pushes | 20% |
| Deciding admitted bulk commands; again after a load | 14%; 2.4% |
| Peer messages, with the forwarded pushes and deliveries that they start | 13% |
| Planning pages | 11% |
| Routing pushes, and deciding live ones | 9% |
| Applying postponed and batched entries on followers | 8% |

Postponing every follower's entries, or deciding a push only once, would each save under 2% of the machines. Marking took 7% of those processes; [marking-cycles.md](marking-cycles.md) has why no threshold avoids it.

## Method

Three servers with TLS and 16 partitions had the threads of 4 cores on 2, which is about what the tunnel and the hypervisor leave. They ran `shift-change.yaml` at scale 0.14, with all queued writes, a fifteenth of the records and a short backlog.
Three clusters ran at a time, on separate cores of an idle machine. Each cell lists three runs or their median, and all had zero violations. Without the warm-up, the compilers took 30% of the servers' time.

## Weights and the window

| Variant of `d4483e64` | Catch-up p99, s | Push step p99, s | Live write p50; p99, ms | Poll p99, ms |
| --- | --- | --- | --- | --- |
| Unchanged | 6.4, 6.2, 4.9 | 4.6, 4.8, 3.5 | 72; 248 | 934 |
| HTTP at niceness 4 and workers at 7, with short scheduler slices for the state threads and the log | 6.6, 6.2, 5.3 | 4.8, 4.2, 3.5 | 73; 283 | 2,150 |
| Only slices: 0.1 ms for the log, 0.5 for state, 1 for HTTP and 10 for workers | 6.8, 7.1, 6.1 | 5.1, 5.0, 4.3 | 65; 324 | 999 |
| A fixed bulk limit of 1 MiB | 5.2, 5.7, 6.4 | 3.6, 4.1, 4.7 | 83; 409 | 1,138 |
| That, with the niceness | 6.4, 6.5, 6.9 | 4.0, 4.7, 5.1 | 98; 411 | 3,281 |

**Wrong guess:** more weight for the state threads would end the pushes sooner. The HTTP threads then deliver them later. None of these was kept.
The bulk limit leaves few cores idle: 5 to 12% here, with and without it, and 7% at full size. The largest limit gains at most a tenth, and adds two thirds to the live writes' p99.

## Hot teams

`hot-teams.yaml` had become slower for live writes and revokes. The cause is the bulk limit's target, which had risen from 25 to 75 ms. These runs are of `d10cde08` at scale 0.1.

| Target, ms | Catch-up p99, s | Live write p99, ms | Revoke p99, ms | Idle CPU s |
| --- | --- | --- | --- | --- |
| 25 | 7.6, 5.6, 6.0 | 323, 242, 243 | 560, 341, 432 | 2.8, 3.3, 4.8 |
| **75** | 7.8, 4.6, 5.4 | 496, 405, 396 | 728, 685, 657 | 3.3, 1.5, 1.1 |

It is a trade of a tenth of the catch-up time, and it stays, because 25 ms holds every larger storm to 8 s. The target is for the median, and a write to a shared patient takes three times as long.
A target for the 90th percentile would follow the share of such patients. It was not tried.

## Pulling beside the push

Not built. It removes no work, and adds a pull, because a tablet is current only with its own writes and their results. It could fill idle cores, but under a tenth are idle until the pushes end, and
12,000 pulls already wait then. It would help only the tablets of a slow leader, whose partitions now move.

## Tests

- `BulkLimitTest.backlogDrainsAlthoughEveryCommitIsSlow` had been weakened from 10 to 11 s. The system was at fault: the limit stayed at 320 KiB although it did not cause the latency. The test has its 10 s again.
- The added second in `SlowCommitTest` is right. Without it, the surviving node has not cached the new team, and waits for the election of a controller. The isolated node has meanwhile answered `retry`, which is correct, but is not the race under test.

## The comparison with PostgreSQL

`b7be6329` delivers 13.7 million changes per CPU-second, against 12.5 million for `6ffa1fd2` on another machine. PostgreSQL rose from 1.22 to 1.56 million, and its inserts from 5,250 to 15,000, so the ratios fell from 10.2 to 8.8, and from 1.9 to 0.9.
A round takes 1.7 CPU-seconds, and the same catch-up from a warm cache 0.45. A ratio of 20 allows 0.75 for sending, the reassignments and all filtering. In a profile, the HTTP threads, the state threads and the workers had similar shares, and two thirds of the workers' was filtering blocks.
