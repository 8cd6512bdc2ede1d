# What pulls still cost

## Problem

In the [full-size storm](storm-with-node-speeds.md), workers took 115 of 498 CPU s. These are samples of three servers of `6320834c` from -2 to 23 s, directly after loading, scaled to twelve.

| Work | CPU s | Remark |
| --- | --- | --- |
| Sending pages, without the tunnel | 44 | |
| Filtering blocks | 58 | 19 of them until 3 s, which finish the wave. The rest follows the storm's 35 removals a second, and readers who move. |
| Bundles | 50 | 37 of them from 13 s, when resyncs run |
| Encoding tails | 15 | Each change once in a chunk, and again when its block is sealed |
| Planning and finishing pages | 22 | No function has 4. |
| `/metrics`, read once a second | 5 | Counting descriptors and file sizes has 3. |

**The 56 CPU s that this storm took more than one after a restart are mostly its duration.** Its p99 came 3.7 s later, with 7.8 instead of 5.2 stolen cores, and the state and HTTP threads took
25 CPU s more. Workers took 27 more, because the later p99 included most resyncs. Until the last tablet they took 142 and 113. The bytes were equal.

## Changes

| Change | Cause | Gain |
| --- | --- | --- |
| Block writers are pooled, and ended threads return their scratch budget. | The warm-up's threads kept the whole budget. Every later encoding or filter allocated its arrays again. | Growing those arrays had 7.6 CPU s of the profile above. Its garbage was not measured. |
| No block is filtered in advance during a burst of reassignments. Among few teams, a burst ends only after up to a second. | The next removal made each block stale. With 13 teams on a node, that took half of the workers' time in the wave, and each false end of the burst stopped the bundle passes. | `full-resync.yaml` at scale 0.02 without the warm-up, one run each on a busy machine: p99 from 17.0 to 8.3 s, workers from 17.3 to 5.1 CPU s |
| Unusable bundles are replaced before outdated ones, and the list of due teams is renewed each second. | Passes lag behind a bulk load. An outdated bundle costs bytes, and an unusable one a build of its team. | Not measured |

The first run of the second row also lacked the first change. The quiet runs below took 13 to 18 s for that case, so the pair overstates the gain.

**At full size, no gain is visible.** Workers took 94 CPU s after a restart, against 88 before on other machines. With 36 servers directly after loading, they took 148 for each twelve in the first 25 s.
Filtering now starts only after the wave, and workers had 3.8 instead of 3.4 cores in the storm's first seconds. Successors get no pass while their node's leaders have due ones.

## Results

`865ba9d5` and `80120ace` ran alternately, three times each, on an otherwise idle machine. Three storms ran at once on separate cores, at scale 0.02 with seed 1307, TLS, 16 partitions and one core for each server.
All had zero violations. Release 0.4.0 has no warm-up.

| Workload | Catch-up p99, s: 0.4.0 | New | Ratio of medians | Server CPU, s: 0.4.0 | New |
| --- | --- | --- | --- | --- | --- |
| `full-resync` | 30.4, 24.5, 41.9 | 11.2, 10.7, 11.1 | **0.37** | 85, 71, 113 | 30, 26, 28 |
| The same without the warm-up | 28.5, 29.0, 42.1 | 17.1, 17.9, 13.1 | 0.59 | 83, 81, 114 | 48, 50, 38 |
| `shift-change` | 3.5, 3.8, 4.7 | 1.7, 1.1, 1.5 | 0.40 | 17.2, 17.8, 25.4 | 6.6, 5.0, 6.0 |

Half of the time of 0.4.0 is met with the warm-up, and missed without it. In local runs without it, the compilers had a quarter to a third of the CPU time.

## Against PostgreSQL

One run of `bin/compare-peers` with `6ac2204d`, 3 GiB for each server, and 12 cores of a busy machine:

| Per server CPU-second | epochsync | Peer | Ratio |
| --- | --- | --- | --- |
| Changes after a wave | 15.9 million | 2.34 million; 1.81 with the join | **6.8** |
| Bytes from a warm cache | 1,033 MB | 1,246 MB | 0.83 |
| Single writes | 10,450 | 13,990 | 0.75 |
| Writes in pushes of about 100 | 38,700 | | |

The run with a ratio of 8.8 had 13.7 million against 1.56, so both systems were faster this time. **Twenty is out of reach for these bytes:** it allows 0.50 CPU s for a round, which took 1.46, and the
same catch-up from a warm cache takes 0.45. In a profile of rounds of 1.2 s, sending had about 0.4, filtering 0.2, the compilers 0.2, and gained states with their handoffs 0.1.

## Not kept, or not built

| Option | Finding |
| --- | --- |
| One branch-free loop that decodes and resolves references, [tried again](stored-spans.md#not-kept-or-not-built) | 1.04 of the filter's 228 ns for each change, as the median of 25 pairs in one JVM |
| Other faster loops in the filter | No function has more than 8.4%. All together might save 12% (estimate), or 1% of a storm. |
| Serving a sealed block as its cached chunks during a storm | It saves 4 CPU s and adds 0.6 GB (derived). |
| Uncompressed rows instead of chunks | Equal at nine readers for each chunk (derived) |
| Bundles for the last, unfinished window of gains | 1.2% fewer bytes, whose sending costs as much as the build (derived) |
| Building a new member's bundles from stored bundles and the feed, without decoding words | About 100 instead of 345 µs for each state (estimate), for a second implementation of the records' rules |

## The slowest tablet

With 36 servers the slowest tablet took 47 s, and with a server cut off 54 s. **Wrong guess:** background work had delayed the resyncs. The tablets with expired cursors had finished at 31 and 36 s, and the last
ones had a pull of 41 s. The late ends of the phase of resyncs probably come from online tablets that regain a team.

The likely cause is the read timeout of 30 s after a lost TCP reset. The send gate resets 45 to 111 connections in a healthy storm of twelve servers, and the kernel does not repeat a reset. That was not reproduced.

## With a zone cut off

Workers took 353 CPU s with `c30631a3`, against 127 and 147 in earlier runs. The earlier tables have only the 32 reachable cores, and this one all 48. Two reachable servers had 21 and 29 CPU s of workers
in about 45 s, and one had 22 in an earlier run. A cut server had 11, for filtering and loading indexes. Those figures explain about 245; the rest may be passes of the other cut servers.

From 47 to 62 s, one server spent about one core on the bundles of resyncs. Why it did not use more was not found.
