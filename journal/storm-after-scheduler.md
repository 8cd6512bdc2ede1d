# The storm with bundles, warm followers, the scheduler and leader moves

## Question for separate machines

Does the main job reach 15 s at full size with these four, and what do a slow server, a cut server and a lost zone now cost? Three servers [predict the healthy storm](full-size-stacks.md),
but there each is a peer of all others and a zone by itself, so the faults and the copysets need 12 servers and 20 generators.

## Result

**No.** The four changes gain a sixth on three even machines, and nothing on twelve uneven ones. The slowest tablet and the faults improved, but miss their targets.

`shift-change.yaml` at scale 1 with seed 953, TLS and `duration_seconds=70`, on 12 servers with 4 cores. The build is `10d9217c` without its last changes to write rules and feature levels.
Each row is one run with zero violations. The first ran in the processes that had loaded, after a pause to save their data. The others ran after a restart from that copy and the warm-up.

| Run | Catch-up p50; p99; slowest, s | p99 of live write; poll; revoke, s | Live write p99 in the worst 5 s, s | Required p99; slowest, s | 0.4.0, on other machines |
| --- | --- | --- | --- | --- | --- |
| Directly after loading | 12.5; **25.0**; 30.9 | 0.72; 1.5; 0.89 | 2.2 | 15; 22 | 22.8; 40.7 |
| After a restart, with later verdicts (below) | 9.9; **23.6**; 35.9 | 3.0; 1.5; 1.9 | 5.4 | 15; 22 | |
| One server on one core from 0 s | 14.7; **55.6**; 74.6 | 3.7; 13.3; 5.2 | 6.4 | 23; 38 | 70.5; 151 |
| One server cut off at 1 s | 11.3; **22.6**; 32.9 | 4.1; 5.4; 3.9 | 5.5 | 20; 30 | 25.9; 98, cut at 3 s |
| A zone cut off at 6 s | 18.8; **39.6**; 49.4 | 6.0; 10.5; 3.4 | 11.1 | 30; 45 | 64; 100, cut at 2 s |

**The limit is 7.1 s:** the storm's 33.7 GB at the 4.76 GB/s of the program without logic, which had a p99 of 9.5 s on these machines. The first run takes **3.5 times the limit**.
It had 11.8 GiB of resident memory and 16.0 GB of disk on the largest server. `cf310a87` took [20.8 s](full-size-stacks.md) on other machines that day, whose hypervisors took 4.4 to 5.6 cores in the storm, against 4.4 to 7.3.
The two were not run on the same twelve machines, so **a regression at full size is not excluded**. The generators' event loops lagged by 0.3 s at p99.

| Phase ends on the servers, s | Half | 90% | Last | The last |
| --- | --- | --- | --- | --- |
| Pushes | 14.3 | 17.9 | 21.1 | Server 11: 1.79 of the mean work, 0.4 idle and 0.4 stolen cores |
| Catch-ups | 22.9 | 25.9 | 28.5 | Server 9: 0.18 of the mean work, 1.1 idle and 0.5 stolen cores |
| Resyncs | 25.3 | 30.7 | 31.0 | Server 3: 1.82 of the mean work, 0.4 idle and 0.4 stolen cores |

| Cores or rate, at seconds | -30 to 0 | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 31 | Until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server process | 22.0 | 24.8 | 26.4 | 26.2 | 24.6 | 23.4 | 23.0 | 21.5 | 627 |
| - state threads | 4.9 | 7.3 | 9.0 | 7.7 | 5.7 | 4.5 | 4.6 | 4.2 | 172 |
| - http threads | 2.9 | 9.3 | 6.5 | 6.6 | 6.9 | 4.4 | 3.1 | 3.0 | 168 |
| - worker threads | 10.9 | 4.2 | 5.4 | 5.8 | 7.3 | 9.8 | 8.1 | 8.0 | 162 |
| - log threads | 0.4 | 0.4 | 0.4 | 0.4 | 0.3 | 0.3 | 0.3 | 0.4 | 9.0 |
| - store threads | 1.9 | 1.3 | 2.6 | 3.2 | 2.9 | 2.6 | 5.4 | 4.7 | 62.8 |
| - compiler threads | 0.2 | 0.9 | 0.6 | 0.3 | 0.3 | 0.3 | 0.1 | 0.0 | 12.2 |
| - collector threads | 0.5 | 1.0 | 1.7 | 2.0 | 0.9 | 1.3 | 1.2 | 1.0 | 34.4 |
| - other threads | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 5.4 |
| Kernel and other programs | 7.6 | 10.6 | 9.7 | 10.1 | 10.4 | 8.8 | 8.7 | 8.9 | 248 |
| Taken by the hypervisor | 5.3 | 7.3 | 7.3 | 6.4 | 4.4 | 4.4 | 3.8 | 4.2 | 149 |
| Waiting for the disk | 1.1 | 0.3 | 0.3 | 0.3 | 0.6 | 0.7 | 1.0 | 1.2 | 11.1 |
| Idle | 11.9 | 4.7 | 4.2 | 4.8 | 8.0 | 10.6 | 11.5 | 12.2 | 161 |
| Waiting for a core: state | 5.5 | 10.3 | 9.6 | 9.5 | 8.0 | 6.5 | 5.2 | 4.6 | 219 |
| Waiting for a core: http | 3.3 | 9.2 | 10.0 | 9.6 | 8.8 | 6.5 | 3.8 | 3.1 | 221 |
| Waiting for a core: worker | 8.7 | 9.5 | 12.7 | 13.6 | 11.9 | 11.3 | 8.1 | 5.7 | 295 |
| Thousand writes | 25.3 | 258 | 359 | 256 | 108 | 25.8 | 25.8 | 25.6 | 5039 |
| GB pulled | 0.1 | 0.7 | 1.6 | 2.1 | 2.2 | 1.0 | 0.4 | 0.4 | 38.5 |
| Open pushes | 1147 | 16087 | 27692 | 13376 | 3426 | 1325 | 1091 | 1098 | 309694 |
| Open pulls | 68.3 | 2402 | 9210 | 13872 | 9832 | 2020 | 299 | 113 | 186808 |
| Pages waiting for a build | 0.0 | 0.0 | 43.2 | 136 | 621 | 257 | 0.0 | 0.0 | 5286 |

## What stands in the way

1. **The tail is the machines from which the hypervisor takes 1.5 cores,** and which those are changes within a minute. From 15 s, 8 to 11 cores were idle. Half of the tablets were current at 10 to 12.5 s.
2. **A verdict removes too many leaders, and gives them to few peers.** Two nodes at half speed kept one leader each. One of them then had 1.1 idle cores, and another server had 1.79 times the mean pushes.
   Without those verdicts, a slow server with the mean work finished its pushes at 20 s and its pulls at 29 s, and live writes were four times as slow. Neither rule is right: leaders must follow speed in proportion, through chains of transfers.
3. **The confined server got its verdict after 11 s, and lost its last leader after 23 s.** In that storm, four other nodes had verdicts too, and its peers got only 2.2 cores, so its ratio was near the threshold. Tablets repeated 38,000 requests that had no response.
4. **New leaders have warm indexes, but no filtered blocks, and after loading no bundles.** Up to 1,839 pages waited for builds.
5. **Background work fills a relieved node.** The profile of one had 10 CPU s of bundle passes and 14 of checkpoints in the storm's 25 s. The server CPU until the p99 includes such work.
6. **The live load still costs 7.8 cores in state and HTTP threads, and 7.6 in the kernel and the tunnel.** Fewer frames between peers changed neither, so the tablets' own packets probably cause the kernel's part.

**Later verdicts, not kept.** In the second run, a node with more than 0.36 of its peers' cores needed 20 s of evidence, and kept `(speed - 0.15) / 0.85` of its leaders instead of the square of its speed.
The restart and the machines' drift confound that comparison.

## The same machines, at a quarter of the size

Three servers with faster processors and little steal, scale 0.25, seed 941, directly after loading, one run each with zero violations.
The new build had bundles, warm followers, the scheduler and the sync cycle as first written, but no leader moves. Their gains were not separated here; the journal file of each has its own figures.

| | Catch-up p50; p99; slowest, s | p99 of live write; poll; revoke, ms | CPU s until the p99: all; state; HTTP; workers; collector | GB |
| --- | --- | --- | --- | --- |
| `cf310a87` | 8.6; 13.9; 19.5 | 329; 557; 722 | 96.7; 30.9; 29.4; 26.8; 3.8 | 9.1 |
| New | 6.3; **11.5**; 14.9 | 367; 586; 657 | **80.0**; 24.4; 25.1; 16.4; 7.1 | 8.2 |

## On one machine

`cf310a87` and `10d9217c` ran alternately, three times each, at scale 0.02 with TLS, 16 partitions, one core for each server, no warm-up and zero violations. Five storms ran at once on separate cores.

| Workload | Catch-up p99, s: before | After | Medians before and after: server CPU, s | Live write p99, ms | Poll p99, ms | Slowest of 2 or 3 revokes, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `shift-change` | 4.3, 2.7, 3.7 | 3.0, 2.8, 2.4 | 12.8; 10.2 | 146; 176 | 1,098; 344 | 65; 163 |
| `hot-teams` | 4.6, 3.4, 3.5 | 4.0, 3.3, 4.2 | 15.8; 16.4 | 154; **229** | 1,218; 759 | 48; **203** |
| `first-time-10` | 10.1, 8.3, 8.1 | **5.0, 5.4, 5.3** | 26.3; 16.2 | 136; 133 | 611; 574 | 79; 166 |
| `full-resync` | 21.3, 18.0, 17.9 | 20.6, 23.8, 20.7 | 55.7; 59.4 | 191; 124 | 361; **621** | 87; 177 |
| A fleet within 6 s, with 700 connections a node | 46, 33, 35 | 29, 34, 32 | 100; 103 | 30,441; 26,460 | 7,262; 6,177 | p99 of 60: 33,849; 29,737 |

`first-time-10` is now within twice the reference storm. `full-resync` has not gained, and the fleet collapses in both builds. Resident memory rose by 70 to 125 MiB, and a whole run takes about 20 s longer.
`every-fault`, `slow-node`, `isolate` and `visit-bursts` exceeded the comparison's time limit, and gave no figures for the new build.
