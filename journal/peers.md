# Comparison with peers

## Problem

Rates on a shared machine vary by a factor of two, so the targets are ratios to PostgreSQL and nginx in the same run.
[docs/reference/performance.md](../docs/reference/performance.md) has the method and the current figures. Two of the four required figures are missed.

## Steps

Rates are per server CPU-second. The machine's load average fell from about 43 to about 15 during these runs, so no
step's own gain is isolated. The first two rows are one run each.

| Step | After a wave | Warm bytes | Single writes | Queued writes |
| --- | --- | --- | --- | --- |
| First version, 3 GiB per node | 5.1 million | 606 MB | 5,730 | 18,300 |
| One queue for all senders; Netty's leak sampling off | 6.4 million | 682 MB | 6,790 | 19,100 |
| 8 GiB per node, as in the storm | 6.3-6.9 million | 609-720 MB | 7,210-7,890 | 23,000-27,700 |

- The first driver gave each sender a fixed list of writes. The lists followed the skew of teams and patients, so a
  round ended with few senders and small batches.
- Leak sampling was 1.5% of the single-write profile. It is the only change to the server.
- With 3 GiB, the collector took 35% of the queued-write profile, over half of it in concurrent marking.

## Profiles

async-profiler on one node in the second step, as a percentage of its samples:

| Threads | Catch-ups, after a wave and warm | Single writes | Queued writes |
| --- | --- | --- | --- |
| HTTP: sockets, TLS, JSON | 33 | 45 | 10 |
| State thread | 29 | 38 | 32 |
| Of that, applying entries | 4 | 15 | 17 |
| Workers: filtering, patient states | 9 | 1 | 2 |
| Checkpoints | 0 | 5 | 13 |
| Write-ahead log | 2 | 5 | 3 |
| JIT compiler | 26 | 4 | 2 |
| Garbage collector | 1 | 3 | 35 |

- **After a wave.** A round costs about 3.6 CPU s, and 10x allows 2.9. The same catch-up from a warm cache costs 1.3 s,
  which is close to nginx, so about 22x is the limit for these bytes. The compiler is still busy after four waves of 200
  reassignments, and the last round was the cheapest (2.7 to 3.0 s in the three runs that were examined). The rest is the
  reassignments, filtering and the idle second.
- **Single writes.** A push costs 138 µs, and 2x allows 107. The profile is flat: the largest item is the `send` system
  call at 13%, and applying the write on all three replicas takes about 22 µs. No other design of the HTTP path was tried.
- **Queued writes.** A write costs 41 µs, and 30,000 allows 33. There is no profile with 8 GiB.

None of the misses has been shown to be a hardware limit.

## After the storm's second tuning

| Run | After a wave | Warm bytes | Single writes | Queued writes |
| --- | --- | --- | --- | --- |
| Columnar blocks and batched follower applies; 8 generator cores (two runs) | 6.7, 6.5 million | 558, 569 MB | 8,500, 8,870 | 32,000, 29,600 |
| `b90d744`, 30 more warm-up catch-ups; 2 generator cores (three runs) | 7.7-8.2 million | 835-923 MB | 6,870-7,940 | 31,400-35,500 |

The compiler had 25% of the measured catch-ups' samples, so the warm-up was lengthened. That is a change of method, and probably most of the gain
in the first two columns. The ratio did not improve, because PostgreSQL did 1.0 to 1.15 million changes in those runs, against 0.87 million in the
first. The measured rounds also send each tablet 50 to 80 gained states, which PostgreSQL does not.

## A third tuning, aimed at the two misses

| Three runs each, not alternated | After a wave | PostgreSQL | Ratio | Single writes | PostgreSQL | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `b90d744` | 7.7-8.2 million | 1.00-1.15 million | 7.1-7.7 | 6,870-7,940 | 3,490-4,320 | 1.6-2.3 |
| `7d5e42a` | 9.5, 8.6, 9.3 million | 1.15, 1.13, 0.92 million | 8.2, 7.6, 10.1 | 9,310, 9,060, 8,500 | 5,750, 6,030, 4,900 | 1.6, 1.5, 1.7 |
| `4e2fd2d`, on an idle machine with 26 generator cores | 7.9, 7.6, 8.8 million | 0.88, 0.92, 0.83 million | 8.9, 8.3, 10.7 | 8,330, 7,160, 9,390 | 4,370, 4,750, 4,520 | 1.9, 1.5, 2.1 |

Both stay missed. PostgreSQL did not change, yet its inserts rose by a third between the first two rows, so the machine explains a part of epochsync's rise too.
The profiles below account for about 5% of a single write and 5 to 10% of a wave.

### Where the time goes

CPU seconds of one round on all nodes, from `/proc` in the three runs of `7d5e42a`. The wave's column includes a few idle seconds
during which the generator checked the answers.

| Threads | After a wave: 23.3 million changes | 80,000 single writes |
| --- | --- | --- |
| HTTP | 0.52-0.58 | 3.9-4.1 |
| State | 0.70-0.77 | 3.4-3.8 |
| Workers and checkpoints | 0.69-0.76 | 0.4 |
| JIT compilers | 0.46-0.66 | 0.2-0.3 |
| Write-ahead log | 0.05-0.06 | 0.6-0.7 |
| **Measured round** | 2.46, 2.72, 2.51 | 8.6, 8.8, 9.4 |
| **Allowed by that run's PostgreSQL** | 2.02, 2.07, 2.53 | 7.0, 6.6, 8.2 |

- **After a wave**, sending already costs less per byte than in nginx, and zstd takes 0.37 s for the 470 blocks. Those two, about 0.9 s, are this
  design's floor. Without the compilers' time, the ratios would be at most 10.7, 10.0 and 12.3. The compilers work on a long tail: 167
  methods had samples in four rounds, and the largest had 10%. PostgreSQL also runs no reassignments and sends no gained states.
  The method stays, because a real wave meets cold code too.
- **A single write** spends about 28% in system calls. Most of the rest is spread over hundreds of functions, and neither larger batches nor
  prefetching changed it much. It has not been shown to be a hardware limit.

### Kept

Rounds of one build differ by 10%, so small gains are samples of async-profiler on all nodes over four rounds. The baseline has
20,751 samples for single writes and 7,177 for catch-ups.

| Change | Load | Samples before | After |
| --- | --- | --- | --- |
| Adjacent pushes of an entry look up their patients together, so that the cache misses overlap | Writes | 902 | 497, 527 |
| A checkpoint's RocksDB batch is allocated at its final size | Writes | 228 | 84, 96 |
| Printable header values are validated in one loop over bytes. A loop over `charAt` was not inlined, and took 190. | Writes | 209 | 67 |
| A table for the hexadecimal digits of keys | Writes | 101 | 48, 38 |
| The filter copies names without hashing them, and tests each patient once | Catch-ups | 380 | 279, 265 |
| The index loader pauses for 30 s below half of its budget, and no longer counts a `TreeMap` view in each step | Catch-ups | 166 | 56, 67 |
| Thread affinities are set after a change and every 30 s, not every second | Catch-ups | 86 | 33, 29 |
| [Larger slices](http-server.md#slice-size) | Catch-ups | | 3 to 5% less CPU |

Copying into a slice through one `ByteBuffer` also stays, although it gained nothing (242 against 234 and 229).

### Rejected: single writes

Unless a row says otherwise, the variants alternated within one process.

| Design | Result |
| --- | --- |
| The I/O thread polls its sockets at most every 1 or 3 ms | 2 and 3% less CPU in 22 rounds each, near the noise |
| Iterations of the state thread take 2 ms; or a partition has one uncommitted entry | No change |
| Syncs every 6 instead of 3 ms | 5% less |
| Polls and iterations of 3 ms, one entry, syncs every 6 ms and deferred flushes together | 10% less. That is not enough, and it delays every step of a commit. |
| Stages: all reads of a poll, then all decryption, then all parsing; all encryption, then all sends | HTTP threads 4.3 to 4.5 s, against 4.1 to 4.3 |
| One loop prefetches about 20 objects of a connection before a read or write | 1,913 against 1,906 ms in 24 rounds each |
| A codec without reflection for the push command (profile) | 802 against 841 samples |
| Precomputed matches for constant paths (profile) | 14 against 57 samples, too little for the code |
| 256 instead of 1,024 connections, because PostgreSQL is fastest with few (one run) | 10.6 s, within the range for 1,024 |

The wrong guess was that the I/O thread wakes for each request. A request already shares its poll with about 20 others on average.

### Rejected: waves

- **Blocks by patient.** A range of 2,048 × n changes was cut into n blocks by a hash of the patient, so that a removal touches one
  of them. This ran on the codec alone, with 10 removals per team.

  | n | Blocks to filter, of 470 | CPU, ms | Bytes per change |
  | --- | --- | --- | --- |
  | 1 | 469 | 553 | 25.4 |
  | 4 | 423 | 526 | 24.8 |
  | 8 | 351 | 435 | 24.5 |
  | 16 | 254 | 306 | 24.3 |
  | 24 | 206 | 221 | 24.2 |

  With n = 16 it saves a tenth of a round. But a reader whose cursor is inside a range would skip 16,000 changes on average, and a page
  would have to hold the whole range.
- **Pages of 1 MiB** saved 3% of a warm catch-up. A tablet applies only whole pages, so a broken connection would lose twice as much.
- **An egress window of 8 MiB** saved 8% of a warm catch-up, but the window protects live writes on a real link.

### Rejected: JVM options

One run each, without the checker. In CPU seconds per round, runs without them had 2.7 to 3.1 after a wave, of which C2 took 0.50 to 0.60, and
9.6 to 10.6 for single writes.

| Options | After a wave | Of that, C2 | Single writes |
| --- | --- | --- | --- |
| C2 thresholds about 8 times lower | 3.1 | 0.63 | |
| C2 thresholds 10 to 20 times higher; the state thread took 1.09 s instead of 0.7 | 3.1 | 0.25 | |
| The JVM's default inlining limits | 3.5 | 1.02 | 10.1 |
| Fewer loop optimizations | 2.6 | 0.44 | 10.6 |
| The same, with inlining to depth 15 | 2.9 | 0.49 | 9.7 |
| Fewer loop optimizations and no type speculation | 3.0 | 0.56 | |
| Longer allocation prefetching | | | 10.9 |
| Netty's pooled allocator, and no compact headers | | | 9.6 |
| Huge pages for `malloc` (two rounds of writes) | 2.8 | 0.51 | 9.2 |
| String concatenation without `invokedynamic` | 2.7 | 0.60 | 10.6 |

## Wrong guesses and bugs

- *Replacing PostgreSQL's join with a hashed subplan will make it several times faster.* It gained 16 to 24%.
- *More connections make PostgreSQL's commits cheaper.* With 256 it did 3,050 to 4,690 inserts per CPU-second, and with
  64 it did 4,420 to 4,700.
- The first driver reported 27 million violations of its own making. Its rounds shared one frame catalog, so an early
  round was checked against frames with later writes, and the unused logs of the original tablets looked like skipped
  pulls. Each catch-up now has its own catalog and is checked at once.
