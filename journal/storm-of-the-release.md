# The storm of release 0.5.0

## Question for separate machines

What do [leaders that follow push backlogs](push-backlogs.md), the larger egress window and the [cheaper pulls](pull-cost.md) gain at full size, and what do the faults, the optional features and the whole fleet cost?

## Result

**The storm takes 18.7 and 19.9 s, or about 2.5 times the limit, so 15 s are missed.** Each row is one run of `shift-change.yaml` at scale 1 with TLS and zero violations, on one of two sets of 12 servers with 4 cores and 24 generators.
The seed is 953, and the servers had restarted from a copy and finished their warm-up, unless a row says otherwise. "Window" adds an egress window of 75 ms with 2 MiB for each address. Builds from `fe577e3d` on have 75 ms with 1 MiB.

| Set | Build | Run | Catch-up p50; p99; slowest, s | p99 of live write; poll; revoke, s | Live write p99 in the worst 5 s, s | CPU s until the p99 |
| --- | --- | --- | --- | --- | --- | --- |
| A | `4b095de6` | Directly after loading; the saved copy had filled four disks | 14.2; 24.9; 32.3 | 0.71; 1.5; 1.4 | 0.95 | 601 |
| A | `6ac2204d` | One server cut off at 3 s | 13.4; 26.7; 54.0 | 1.4; 3.2; 3.0 | 3.6 | 592 |
| A | `130731e0`, window | Healthy | 8.4; 17.8; 21.5 | 0.90; 1.05; 1.0 | 2.0 | 441 |
| A | `c30631a3`, window | A zone cut off at 2 s | 21.3; **44.2**; 72.4 | 3.5; 8.0; 3.6 | 5.3 | 929, with about 190 of the cut servers |
| A | `c3892183` | 8 priority patients | 22.6; 39.7; 45.9 | 0.79; 13.8; 2.5 | 1.4 | 960 |
| A | `0351e2d4` | 1,608 uploads | 10.3; **21.6**; 26.0 | 0.66; 1.6; 1.1 | 0.94 | 534 |
| A | `0351e2d4` | Healthy | 9.5; **18.4**; 22.5 | 0.64; 1.2; 1.3 | 1.1 | 463 |
| A | `0351e2d4` | One server on one core from 0 s | 11.9; **23.5**; 29.3 | 0.71; 2.0; 1.3 | 1.1 | 560 |
| A | `82d95526` | 8 priority patients | 18.8; **41.4**; 46.8 | 1.2; 11.6; 2.4 | 1.8 | 960 |
| A | `82d95526` | One server cut off at 3 s | 8.6; **19.96**; 32.2 | 3.3; 5.1; 2.0 | 4.3 | 445 |
| B | `82d95526` | **Healthy, directly after loading** | 7.9; **18.7**; 25.0 | 0.42; 0.73; 1.0 | 0.53 | 476 |
| B | `82d95526` | **The same with seed 1409** | 9.5; **19.9**; 48.3 | 0.66; 1.8; 1.3 | 2.6 | 516 |

**The limit is 7.7 s on set B:** the storm's 33.5 GB at the 4.35 GB/s of the program without logic. That program had a p99 of 19.2 s itself, with 61 tablets unfinished. On set A it sent 4.73 GB/s, with a p99 of 13.9 s.

**No gain was isolated at this size.** [Earlier runs](storm-with-node-speeds.md) took 21.5 s after loading and 17.8 s after a restart, but on other machines, with 20 generators, and with polls that could need new connections.
Other clusters were loading beside most runs, and may have shared their hosts. The clearest sign is the pull step's p50, which was 3.9 to 6.0 s in the two runs with the window of 25 ms, and 1.2 to 2.1 s in the healthy ones with 75 ms.

These tables are those of the first run on set B. Its largest server had 11.5 GiB of resident memory and 17.1 GB of disk.

| Phase ends on the servers, s | Half | 90% | Last | The last |
| --- | --- | --- | --- | --- |
| Pushes | 12.9 | 16.8 | 18.9 | Server 6: 1.10 of the mean work, 0.1 idle and 0.5 stolen cores |
| Catch-ups | 16.0 | 20.0 | 20.8 | Server 8: 1.00 of the mean work, 0.3 idle and 0.4 stolen cores |
| Resyncs | 23.4 | 25.1 | 25.1 | Server 5: 0.31 of the mean work, 0.3 idle and 0.7 stolen cores |

| Cores or rate, at seconds | -30 to 0 | 0 to 4 | 4 to 8 | 8 to 12 | 12 to 16 | 16 to 20 | 20 to 25 | Until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server process | 25.8 | 25.5 | 26.1 | 26.2 | 25.1 | 23.7 | 19.1 | 476 |
| - state threads | 4.5 | 7.5 | 8.7 | 8.4 | 6.8 | 4.9 | 4.5 | 138 |
| - http threads | 2.6 | 10.6 | 8.6 | 7.8 | 6.2 | 4.3 | 3.5 | 144 |
| - worker threads | 14.5 | 3.8 | 4.4 | 5.4 | 8.7 | 11.9 | 8.8 | 120 |
| - log threads | 0.3 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.4 | 6.0 |
| - store threads | 2.6 | 0.7 | 0.5 | 0.5 | 0.4 | 0.3 | 0.3 | 9.0 |
| - compiler threads | 0.1 | 1.2 | 0.7 | 0.7 | 0.4 | 0.3 | 0.2 | 13.0 |
| - collector threads | 0.8 | 1.2 | 2.6 | 2.8 | 2.0 | 1.3 | 1.1 | 37.5 |
| - other threads | 0.4 | 0.2 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 5.0 |
| Kernel and other programs | 8.0 | 12.7 | 13.1 | 12.3 | 11.0 | 9.3 | 9.1 | 218 |
| Taken by the hypervisor | 2.6 | 5.7 | 6.3 | 5.7 | 5.4 | 4.8 | 4.4 | 105 |
| Waiting for the disk | 1.3 | 0.2 | 0.1 | 0.1 | 0.4 | 1.2 | 1.5 | 5.0 |
| Idle | 10.0 | 3.6 | 2.6 | 3.7 | 6.1 | 8.9 | 14.2 | 85.9 |
| Waiting for a core: state | 5.8 | 11.7 | 12.2 | 11.3 | 9.3 | 7.1 | 5.5 | 197 |
| Waiting for a core: http | 3.0 | 10.8 | 12.2 | 11.9 | 9.4 | 5.9 | 3.8 | 193 |
| Waiting for a core: worker | 11.2 | 11.2 | 15.2 | 16.2 | 16.4 | 16.7 | 11.6 | 280 |
| HTTP threads at the egress limit: window | 0.0 | 0.7 | 0.8 | 0.8 | 0.3 | 0.2 | 0.1 | 10.9 |
| HTTP threads at the egress limit: address | 0.0 | 0.2 | 1.0 | 1.1 | 1.2 | 0.6 | 0.0 | 15.2 |
| Thousand writes | 25.4 | 317 | 387 | 313 | 159 | 50.8 | 25.9 | 4862 |
| GB pulled | 0.1 | 1.0 | 2.9 | 2.7 | 1.8 | 0.9 | 0.4 | 36.0 |
| Open pushes | 995 | 16848 | 28862 | 15930 | 5660 | 1791 | 984 | 270334 |
| Open pulls | 73.6 | 2152 | 6314 | 4955 | 2856 | 1153 | 116 | 67937 |
| Pages waiting for a build | 0.0 | 0.0 | 0.0 | 10.0 | 68.5 | 63.3 | 0.0 | 401 |

| Generator | Catch-up p50; p99, s | p99 of live write; poll; loop lag, ms | CPU s | Idle; stolen cores |
| --- | --- | --- | --- | --- |
| 13 | 7.5; 19.4 | 406; 745; 6 | 18.3 | 1.6; 1.1 |
| 4 | 6.9; 19.2 | 401; 686; 3 | 17.0 | 2.4; 0.3 |
| 10 | 10.1; 19.1 | 456; 812; 92 | 23.1 | 0.7; 2.0 |
| 16 (median) | 8.4; 18.5 | 403; 674; 24 | 18.9 | 2.4; 0.2 |

## What stands in the way

1. **The process gets 26 of 48 cores.** In the first 12 s, the kernel and the tunnel take 13 and the hypervisor 6. At 26 cores, 15 s are 390 CPU s, and the storm takes 476.
2. **Pushes come first, and take until 13 to 19 s.** The push step has a p99 of 14.5 s. The profiles of [writes](access-latency.md) and of the [HTTP threads](http-server.md) are flat: the largest candidate would save 17 CPU s.
3. **After the loss of a zone, leaders move only within two closed groups of four servers,** and the group with the slow machines sets the tail. Queued tablets do not count as a backlog. This run was slower than the earlier 36.6 s; whether a change or the machines caused that was not isolated.
4. **The slowest tablet took 32 to 54 s after a cut, and 48 s in one healthy run.** It is probably one that waits for its read timeout of 30 s after a lost TCP reset. That was not reproduced.
5. **Priority patients cost 0.66 ms for each state,** and their own queue did not help the polls much: 11.6 s against 13.8 s. The patients were current after 9.5 s at the p50, and 31.9 s at the p99 against 21.8 s before. Sending only their changes needs a change of the protocol.
6. **Uploads raised the p99 by 18%,** and by 12% on the median generator, against the permitted 10%. They stored 32,510 chunks in local directories without a refusal, and their clients ran on the generators' machines.

## The whole fleet

`fleet-reconnect.yaml` ran twice at scale 1 on a third set of 12 servers, with 40 generator processes on 20 machines.

| Build | Run | Generator 0: current after about 270 s | Catch-up p50; p99; slowest, s | p99 of live write; poll; revoke, s |
| --- | --- | --- | --- | --- |
| `c30631a3`, window | Directly after loading | 3,804 of about 7,200 | Its last tablets ended after 700 s, past the timeout of 600 s. The run was stopped before its check. | |
| `82d95526` | After a restart and the warm-up | 6,717 | 109; **282**; 344 | 6.0; 24.0; 3.3 |

The first run [collapsed at the connection limit](connection-limit.md). The second has the changes for that, and had zero violations in 19.9 billion changes. It still misses 60 s by far.
The servers were busy, with 26 ms of the process for each tablet, and answered 1.3 million times with `queued`. Another 1.1 million requests got no response. The generators' loops lagged by 5.2 s at the p99, but the median generator had a p99 of 265 s too.

| Phase ends on the servers, s | Half | 90% | Last | The last |
| --- | --- | --- | --- | --- |
| Pushes | 278.4 | 313.5 | 331.3 | Server 4: 0.99 of the mean work, 0.3 idle and 0.7 stolen cores |
| Catch-ups | 314.9 | 336.7 | 340.2 | Server 9: 0.95 of the mean work, 0.4 idle and 0.5 stolen cores |
| Resyncs | 325.7 | 346.0 | 346.2 | Server 2: 1.26 of the mean work, 0.4 idle and 0.9 stolen cores |

| Cores or rate, at seconds | -30 to 0 | 0 to 48 | 48 to 96 | 96 to 144 | 144 to 192 | 192 to 240 | 240 to 288 | 288 to 363 | Until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server process | 25.6 | 25.5 | 25.3 | 25.6 | 25.9 | 26.1 | 24.6 | 22.0 | 7193 |
| - state threads | 4.6 | 7.0 | 5.4 | 5.2 | 5.9 | 6.0 | 5.7 | 4.6 | 1658 |
| - http threads | 2.8 | 9.7 | 9.2 | 8.9 | 9.0 | 9.1 | 7.3 | 4.4 | 2517 |
| - worker threads | 14.6 | 3.9 | 4.9 | 6.5 | 5.3 | 4.7 | 6.1 | 7.6 | 1462 |
| - log threads | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 | 0.3 | 0.3 | 0.3 | 72.5 |
| - store threads | 1.6 | 1.9 | 3.3 | 2.1 | 2.6 | 3.1 | 2.7 | 3.9 | 738 |
| - compiler threads | 1.0 | 1.0 | 0.3 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 89.6 |
| - collector threads | 0.4 | 1.4 | 1.9 | 2.1 | 2.6 | 2.7 | 2.2 | 1.0 | 608 |
| - other threads | 0.4 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 48.6 |
| Kernel and other programs | 8.6 | 13.6 | 13.5 | 13.2 | 12.9 | 12.0 | 11.2 | 9.7 | 3616 |
| Taken by the hypervisor | 2.5 | 5.5 | 6.3 | 5.7 | 6.2 | 6.4 | 5.8 | 5.1 | 1687 |
| Waiting for the disk | 1.3 | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 | 0.6 | 1.0 | 70.6 |
| Idle | 9.9 | 3.1 | 2.6 | 3.1 | 2.8 | 3.0 | 5.6 | 10.0 | 927 |
| Waiting for a core: state | 6.2 | 12.2 | 13.2 | 13.7 | 13.4 | 12.6 | 10.6 | 6.8 | 3581 |
| Waiting for a core: http | 3.3 | 11.9 | 12.4 | 12.6 | 12.5 | 11.8 | 10.8 | 5.9 | 3395 |
| Waiting for a core: worker | 12.8 | 12.5 | 18.3 | 26.2 | 19.6 | 15.7 | 13.1 | 9.2 | 4974 |
| HTTP threads at the egress limit: window | 0.0 | 1.1 | 2.3 | 1.5 | 1.9 | 1.7 | 1.6 | 1.2 | 474 |
| HTTP threads at the egress limit: address | 0.0 | 0.1 | 0.0 | 0.0 | 0.1 | 0.1 | 4.8 | 4.7 | 188 |
| Thousand writes | 25.4 | 214 | 105 | 99.7 | 133 | 130 | 93.4 | 38.0 | 36733 |
| GB pulled | 0.1 | 1.6 | 1.0 | 0.9 | 1.2 | 1.4 | 1.3 | 0.5 | 348 |
| Open pushes | 985 | 5897 | 4844 | 5838 | 6426 | 5604 | 3303 | 1430 | 1517442 |
| Open pulls | 73.1 | 10560 | 5837 | 4545 | 4587 | 6495 | 6996 | 2381 | 1837336 |
| Pages waiting for a build | 0.0 | 30.1 | 4.5 | 2.5 | 0.1 | 0.0 | 0.0 | 0.0 | 1790 |

| Generator | Catch-up p50; p99, s | p99 of live write; poll; loop lag, ms | CPU s | Idle; stolen cores |
| --- | --- | --- | --- | --- |
| 11 | 234.5; 321.4 | 17908; 36274; 15671 | 346.7 | 0.2; 1.4 |
| 10 | 233.8; 317.7 | 21398; 35160; 11035 | 335.4 | 0.2; 1.4 |
| 13 | 148.8; 276.3 | 16974; 32096; 12599 | 269.2 | 0.7; 1.3 |
| 1 (median) | 105.1; 265.3 | 1208; 25395; 357 | 276.4 | 1.3; 0.6 |
