# Comparison with peers

## Problem

Rates on a shared machine vary by a factor of two, so the targets are ratios to PostgreSQL and nginx in the same run.
[docs/peers.md](../docs/peers.md) has the method and the current figures. Two of the four required figures are missed.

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

## Wrong guesses and bugs

- *Replacing PostgreSQL's join with a hashed subplan will make it several times faster.* It gained 16 to 24%.
- *More connections make PostgreSQL's commits cheaper.* With 256 it did 3,050 to 4,690 inserts per CPU-second, and with
  64 it did 4,420 to 4,700.
- The first driver reported 27 million violations of its own making. Its rounds shared one frame catalog, so an early
  round was checked against frames with later writes, and the unused logs of the original tablets looked like skipped
  pulls. Each catch-up now has its own catalog and is checked at once.
