# The CPU time of a queued write

## Problem

The target is twice as many queued writes per server CPU-second as 0.1.0, with TLS and 3 replicas.
**It is missed: the rate is 0.71 times that of 0.1.0.**

This is one run each of the loads in [the comparison with peers](past-results.md#peers), with no violation. The two runs overlapped on the same six
cores of a busy machine, with unpinned servers whose JVMs were told of two processors.

| Microseconds per write, on all nodes | 0.1.0 | After the changes below |
| --- | --- | --- |
| State thread | 11.8 | 14.6 |
| Checkpoints | 3.8 | 8.2 |
| RocksDB compactions | at most 0.2 | 2.8 |
| HTTP and JSON | 3.9 | 4.3 |
| Collector pauses and refinement | 3.7 | 2.3 |
| Write-ahead log | 1.3 | 1.3 |
| C2 compiler | 0.5 | 1.6 |
| **All threads** | 25.8 | 36.5 |
| Queued writes per CPU-second | 38,700 | 27,400 |
| Single writes per CPU-second | 8,790 | 7,420 |

Two thirds of the difference is storage. A node now checkpoints and flushes sooner to bound its restart, and it re-encodes,
compresses and folds journals to save disk.

## Kept

These runs had only the waves and ten rounds of queued writes. Each is one run, rounds differ by up to 30%, and other changes
landed between them, so the table compares threads or profile shares.

| Change | Before | After |
| --- | --- | --- |
| The young generation's minimum is the JVM's default of 5% instead of 1%. At 1%, a collection promoted about 24 of 64 MB. | Collector 9.9 µs | 2.4 to 2.7 µs, with the third row; 2.8 µs at 4% without it |
| The replay bound counts a byte a quarter as much, so it allows about 500,000 queued writes. The restart time after such a burst was not measured. | Checkpoints and compactions 20.6 µs | 9.7 µs |
| Pending entries are in shared slots, not in a deque for each view | `followEntry` and `addPendingEntry` 2.6% | About 1% |
| Encoders reuse a scratch array, and a follower does not decode a conflict's names | About 12% of allocation | Not measured |
| Every lookup of a push's copies loads their members in separate loops | | No visible gain; the cache misses moved |
| A push prefetches its roster pages in one batch, and the held listing only for a held write | | Not measured; it matters when pages are unloaded |
| The parser reuses repeated strings | Parser threads 2.0 to 2.4 µs | 2.0 µs, within the noise |

[heap.md](heap.md) chose 1% for shorter pauses, so both values ran `shift-change.yaml` once, at scale 0.02 with 4 GiB and one core per
server. A larger heap has longer pauses, and no storm ran with one.

| Minimum young generation | 1% | 5% |
| --- | --- | --- |
| Catch-up p99 | 2.58 s | 1.29 s |
| Live write p99 | 121 ms | 86 ms |
| Server CPU in the storm | 13.7 s | 11.7 s |
| Young pauses of the whole run: sum, median, longest | 48 s, 12 ms, 90 ms | 20 s, 27 ms, 98 ms |

## Rejected

| Attempt | Result |
| --- | --- |
| `RecordCodec` from composed method handles | Under 1% of the samples, for one more class |
| `ByteWriter.writeString` copies characters in a loop | Slower than `getBytes` |
| A `VarHandle` in `ByteWriter` | Android's API lacks it |
| The JVM's default inlining limits | The state thread was unchanged, and C2 took 5.9 instead of 3.7 µs |
| A tenuring threshold of 15, and a young generation from 10% | Collector 2.1 µs, with pauses of 30 to 70 ms |

## The write window

Admission by cost made the write window count a command's weight instead of its bytes, so fewer pushes were in flight.
Three alternated storms at scale 0.125 on an idle machine had a p99 of 9.0, 9.3 and 9.9 s at `65929ce`, against 8.3, 6.2 and 6.5 s
for 0.1.0. The push step's p99 was 7.9 to 8.9 s against 5.0 to 6.2 s, and the pull step's 1.2 to 1.7 s against 4.8 to 6.0 s.
`4b73094` charges bytes again. In single runs on a busy machine, queued writes went from 44,100 to 54,200 a second.

## Small commands and round trips

A storm's push causes about 16 small commands, and 5% of the live writes take the same path. These changes came with
[push-admission.md](push-admission.md), whose load they were profiled under.

| Change | Before | After |
| --- | --- | --- |
| `RecordCodec` generates a class for each record. Method handles had gained little under a load without shared patients. | 9.8% of the state thread's samples | 0.9%, without the generated classes |
| The same, alone: encoding and decoding a forwarded write, its result, a mirror message and its delivery | 3.2 µs; 18.6 µs before C2 compiles it | 1.3 µs; 6.0 µs. The first codecs take 0.1 s longer to initialize. |
| The same, for each mutation of a bulk command | 311 ns | 202 ns |
| A leader applies the commands that it proposed, without decoding them | Decoding for leaders and urgent followers, about 3% | Not measured alone |
| The parsing thread links a push's mutations, counts their cost and decodes their cursors | | No visible gain: the next row took as much |
| Mirrored and moved patients start beside the commit of the others | Up to 9 round trips in sequence | Up to 6, by count |
| A mirror checks the membership under its lease, and a command waits at most 20 ms to share an entry | Live write p99 of 300 ms at a round trip of 50 ms | 235 ms. The state thread took 16% more time under live writes alone, in one pair of runs. |

[encoded-writes.md](encoded-writes.md) continues this. Two changes were not built at first. One call for all small commands to a node would save only a timer and a future for each: their frames and
entries are already shared, and handling all received peer messages is now about 10% of the state thread. A binary push would save part of
the parser's 1.5 µs for each write, and about 16 KB for each push.

## The storm against release 0.1.0

The table is at scale 0.125. Three servers have 2 cores and 8 GiB each, and the generator has 5 cores. Each of two rounds ran both commits at the same time, on separate
cores of a virtual machine with 32 AMD EPYC cores that also ran other tests. All four runs had zero violations.

| | Required | Goal | `4b73094` | Release 0.1.0 |
| --- | --- | --- | --- | --- |
| Catch-up p99, s | 10 | 5 | **9.6, 9.4** | 9.5, 9.4 |
| Catch-up p50, s | | | 5.4, 4.5 | 5.6, 4.6 |
| Catch-up maximum, s | | | 20.8, 19.1 | 23.6, 25.8 |
| Live write p99, ms | 100 | 25 | 80, 75 | 82, 70 |
| Revoke p99, ms | 1,000 | 300 | 119, 169 | 141, 222 |
| Purge p99, ms | 1,000 | 300 | 137, 220 | 128, 140 |
| Reassignment p99, ms | | | 345, 240 | 237, 292 |
| Queued writes/s | | | 54,200, 54,200 | 55,100, 54,700 |
| Server CPU until the last tablet is current, s | | | 119, 108 | 122, 130 |

**On an idle machine, `4b73094` is slower than release 0.1.0.** In three alternated runs at scale 0.05, its p99 was 4.1, 2.6 and 3.1 s against
2.9, 2.4 and 1.7 s, which is 1.3 times the median, and its servers used 1.4 times the CPU time. At scale 0.125, release 0.1.0 takes
6.2 to 8.3 s there, and `4b73094` has not been measured.

## Left

The profile is flat. The largest items, as a share of all samples, are:

| Work | Share |
| --- | --- |
| Decoding and applying entries on three replicas; 3.7 of it follows views, mostly the successor's | 19.5% |
| Deciding pushes on the leader; 1.5 of it keeps loaded images current | 9.7% |
| Encoding journal rows, folding, and encoding feed blocks, on each replica | 5.8%, 4.0% and 4.1% |

Twice 0.1.0's rate allows 13 µs, and the threads other than the state thread take 22. Batching the commands of shared patients
across pushes, and reusing the leader's decoded entry, were not tried. They cannot close that gap, which needs fewer checkpoint
rows for each write. The miss has not been shown to be a hardware limit.
