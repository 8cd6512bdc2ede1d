# The read path in the storm

## Problem

In a profile of the full-size storm, workers had 21% of the servers' samples: 9.5 for filtering blocks, 5.4 for states and 3.6 for encoding
the tails of feeds. HTTP had 25%, which [has its own entry](http-server.md#batching). The slowest tablets were resyncs, which took 91 s.

Local runs shared 3 cores with the generator, on a machine that was busy with other jobs. Each is a single run unless it says otherwise.

## Rows for the newest changes

A pull ends with the changes after the tail's last shared chunk, 64 on average. Each reader encoded them for itself, on a worker, at
1.2 µs per change. So a polled change was encoded about five times, and nearly every poll made a round trip through the state thread.

Up to 16 KiB of them are now copied from the segment, unless a removal covers them. The run had one node, 2,000 writes/s, and 133 polls/s of
750 changes each. The figures are milliseconds of CPU in 20 s of the wave.

| | Encoding and filtering of blocks | Pulls on the state thread | Pushes, which did not change |
| --- | --- | --- | --- |
| Encoded for each reader | 1,018 | 1,293 | 2,277 |
| Rows | 282 | 974 | 1,985 |

A row has about 100 bytes instead of 39, which adds about 4 KB to a poll of 28 KB (both derived). Shorter chunks would reduce that, but 64
changes take 39 bytes each and 128 about 33. A block without word splitting would have needed no new decoder, but zstd is 40% of a short block's time.

## Spans from blocks in memory

Only stored blocks formed spans, and a small cluster stores none for minutes. In the comparison with peers, most filtering was therefore done in
blocks of 2,048, at 1.5 times the cost per change. With spans from any sealed blocks, its responses have 15.9 instead of 18.8 bytes per change.

## The cache warmer

One full-size profile had a fifth of the filtering before the storm, and one none, although the wave ends 5 s earlier. The warmer visited
one team at a time, and looked for the wave's end only between passes. The changes during one pass made the next one part of the wave too.

It now checks every 200 ms and keeps 16 builds running across teams. With 80 teams on a node with idle cores, the filtering moved from the two
seconds after the wave into the first, and both versions finished before the storm. The gain on a saturated node was not measured.

## Resyncs

A resync sent one page every 10 s for up to a minute while other catch-ups waited. That moved work past the 99th percentile and saved none, so the
pause is deleted. The builds of a resync keep the lowest priority of all reads.

States did not become cheaper. At full size, 52% of a build is the store's scan, 21% zstd, 14% the journal and 9% decoding. Nearly every patient has a
journal, so a stored image cannot be sent as it is without sending overwritten values.

## The filter

Old and new code alternated in one JVM, on spans of about 7,700 changes from which 5 patients were removed. The output is identical.

| Change | Time, against the old code | Outcome |
| --- | --- | --- |
| Uses counted backward, first uses ordered by a bit set, and IDs copied unmapped into an empty table | 0.93, 0.94 | Kept |
| Also one loop that decodes and resolves references | 1.05 | Rejected |
| Instead, a table for one-byte codes and a second loop for the others | 0.94 | Rejected: no gain over the first row |

**Wrong guess:** the Java loops, two thirds of the time, could be halved. Each takes 1 to 2 ns per symbol, and fusing them made them slower.

| Other attempt | Result |
| --- | --- |
| `hashLog` 6 for single columns | No column takes more than 11 ns per change to compress, and none gained more than 2. |
| RocksDB's copy of zstd, which some processes bind instead of zstd-jni's | Within 3% for states and spans. |
| A dictionary from a sample of a team's patients, so that a filter only drops ranges | Not built. With 2% of the patients, a wave of 10 removals invalidates it in 18% of the teams, whose whole feed is then encoded again. |
| Bundles of gained states in word blocks | Not built. After the states that a reader skips, they save about 2.4 of 40 GB, and 1.4 on real text (derived). Their encoding costs about half of that gain. |

## After a wave, against PostgreSQL

The required ratio allows about 1.1 CPU-seconds for a round of 23 million changes. Sending, filtering and states take about 0.95 of them (derived).
The compilers, the 200 reassignments and the idle time of three nodes take at least as much again.

| Mean of rounds 5 to 8, CPU-seconds | First pair | Second pair |
| --- | --- | --- |
| Before this work | 2.35 | 1.99 |
| After it, with the later storage and shard changes too | 2.65 | 2.46 |

**The round did not get cheaper.** Single rounds ranged from 1.3 to 3.1. In the second pair, workers took the same time in both builds, although a profile
of each had shown half. The later build also ran a checkpoint of the loaded backlog within those rounds, which took 0.24 s per round, and its state threads took
0.25 s more.
