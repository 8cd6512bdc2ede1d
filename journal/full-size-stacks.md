# What the servers compute at full size

## Question for separate machines

The [table](time-profile.md) names the threads that are busy directly after loading, but no profile was taken. Which code do the workers, the state threads and
the HTTP threads run in each phase? One machine has idle cores after loading, and packets cost it almost nothing, so this needs 12 servers and 20 generators.

## Result

`cf310a87`, `shift-change.yaml` with seed 941, TLS and `duration_seconds=70`, directly after loading. Each row is one run with zero violations.

| Servers with 4 cores | Catch-up p50; p99; slowest, s | p99 of live write; poll; revoke, ms | Server CPU until the p99, s | Kernel and tunnel under the live load, cores a server |
| --- | --- | --- | --- | --- |
| 12, scale 1 | 12.7; 20.8; 47.3 | 510; 720; 1,469 | 551 | 0.6 to 0.7 |
| 3, scale 0.25 | 14.0; 20.5; 35.7 | 387; 684; 1,139 | 136, or 544 for twelve | 0.7 to 0.8 |

**Failure:** the first run's profiles exceeded a limit of the copy, and its machines were released before that was noticed. The second run replaced them.

**Wrong guess:** twelve servers were not needed. A quarter of the size has the same times and the same kernel time, although each server has only two peers.
So the number of peers does not explain the kernel's share at this size, and the smaller cluster can compare versions for a quarter of the cost.

| CPU s of three servers, from 0 to 21 s | | Largest parts |
| --- | --- | --- |
| HTTP | 52 | Sending pages 21, handshakes 8 (3.5 in the hybrid key exchange), other responses 7, reading requests 9, the benchmark's reads of `/metrics` 1.7 |
| State | 44 | Applying entries 14, deciding pushes 8, routing them 3, serving pages 3 |
| Workers | 24 | Reading images and journals 6, filtering blocks 5, zstd and other native code 6, loads for writes 5 |
| Collector | 12 | Marking 8 |

The wave's 23 s took 52 CPU s in the workers and 14 in folds. From 22 to 35 s, the resyncs took 60 in the workers.
