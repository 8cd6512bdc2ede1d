# Where the time goes at full size

[storm-after-scheduler.md](storm-after-scheduler.md) has a later table.

## Question for separate machines

Release 0.4.0 took 22.8 s where its machines could move the bytes in 7.8 s. How much of that do stored states and spans, the warm-up, the
egress window and the removal of broadcasts save together, and what limits the storm now? Three servers share all partitions, and have
neither the fan-out nor the skew of twelve, so this needs the full size: 12 servers and 20 generators.

## Result

`shift-change.yaml` at scale 1 with seed 931 and TLS, on 12 servers with 4 cores, 64 partitions and heaps of 6 GiB. Both builds ran once, on the same machines, with the same generator,
directly after loading, without a sweep, and with zero violations. The new build is `1387d60b`, apart from one test.

| | New build | 0.4.0, 22 minutes later | 0.4.0 on other machines | Required |
| --- | --- | --- | --- | --- |
| Catch-up p50; p99; slowest, s | 12.3; **24.6**; 40.4 | 19.1; 53.5; 160 | 13.1; 22.8; 40.7 | p99 15; slowest 22 |
| Poll p50; p99, s | 0.17; **2.1** | 0.12; 29.1 | 0.18; 11.4 | p99 1 |
| Live write p50; p99, ms | 86; **1,167** | 66; 5,136 | 65; 371 | p99 300 |
| Revoke p50; p99, ms | 440; **1,230** | 799; 6,787 | 361; 1,455 | p99 750 |
| Server CPU until the p99, s | **631** | 1,397 | 598 | 390 |
| Largest resident memory, GiB; disk, GB | 11.7; 16.1 | 11.6; 16.1 | | 13; 17.5 |
| Import; backlog, s | 239; 763 | 264; 771 | 191; about 530 | |
| The skeleton's rate, GB/s | 4.0 | 4.0 | 5.0 | 5.0 |

**The limit is 9.9 s:** the storm's 39.9 GB at the 4.03 GB/s of a program with the same handshakes, pushes, syncs and live writes, and none of the logic. That program ran between the two
builds, and had a p99 of 12.9 s itself. The new build takes **2.5 times the limit**. 0.4.0 took 2.9 times on the other machines.

**The second column overstates the gain.** Leaders changed during that storm, for a reason that was not isolated, and the machines' speed drifts. No leader changed in the first.
A tablet's steps had a p50 and p99 of 1.2 and 7.1 s to connect and list, 5.9 and 14.4 s to push, and 4.2 and 16.8 s to pull.

| Phase ends on the servers, s | Half | 90% | Last | The last |
| --- | --- | --- | --- | --- |
| Pushes | 12.7 | 21.1 | 21.4 | Server 10: 0.99 of the mean work, 0.4 idle and 0.4 stolen cores |
| Catch-ups | 23.4 | 25.7 | 27.8 | Server 7: 0.32 of the mean work, 0.4 idle and 1.3 stolen cores |
| Resyncs | 36.7 | 40.2 | 40.4 | Server 6: 0.55 of the mean work, 0.4 idle and 0.8 stolen cores |

| Cores or rate, at seconds | -30 to 0 | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 41 | Until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server process | 20.6 | 25.3 | 27.4 | 25.8 | 24.4 | 25.4 | 25.6 | 631 |
| - state threads | 5.6 | 7.9 | 12.0 | 9.2 | 5.2 | 4.6 | 4.3 | 193 |
| - http threads | 2.9 | 10.1 | 6.8 | 7.8 | 7.6 | 5.4 | 3.3 | 187 |
| - worker threads | 7.7 | 4.4 | 5.1 | 4.4 | 7.5 | 11.8 | 9.7 | 161 |
| - log threads | 0.5 | 0.4 | 0.3 | 0.3 | 0.3 | 0.2 | 0.3 | 7.7 |
| - store threads | 3.0 | 0.8 | 0.4 | 0.5 | 0.9 | 2.0 | 5.8 | 21.9 |
| - compiler threads | 0.1 | 0.8 | 0.7 | 0.5 | 0.2 | 0.1 | 0.1 | 11.4 |
| - collector threads | 0.3 | 0.9 | 1.9 | 2.9 | 2.4 | 1.1 | 1.9 | 45.7 |
| - other threads | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 4.9 |
| Kernel and other programs | 8.8 | 13.3 | 10.9 | 10.8 | 10.5 | 10.3 | 8.8 | 277 |
| Taken by the hypervisor | 5.2 | 5.1 | 6.2 | 6.7 | 7.0 | 5.7 | 4.0 | 151 |
| Waiting for the disk | 0.5 | 0.2 | 0.2 | 0.2 | 0.3 | 0.8 | 1.1 | 8.0 |
| Idle | 12.7 | 4.6 | 3.1 | 4.0 | 4.9 | 5.9 | 7.6 | 111 |
| Waiting for a core: state | 4.7 | 9.1 | 8.9 | 7.6 | 6.4 | 5.4 | 4.4 | 186 |
| Waiting for a core: http | 4.0 | 11.8 | 14.3 | 13.0 | 11.7 | 9.1 | 5.1 | 297 |
| Waiting for a core: worker | 8.3 | 22.5 | 27.0 | 18.2 | 20.7 | 25.5 | 20.3 | 560 |
| Thousand writes | 25.4 | 229 | 490 | 203 | 49.4 | 31.7 | 25.2 | 5006 |
| GB pulled | 0.1 | 1.2 | 1.8 | 2.4 | 2.2 | 1.3 | 0.5 | 43.9 |
| Open pushes | 1266 | 21586 | 29600 | 8324 | 3209 | 1959 | 1635 | 318757 |
| Open pulls | 62.2 | 1884 | 8706 | 18349 | 10414 | 3035 | 206 | 208906 |

## What stands in the way

Until the p99, the 48 cores spent 53% in the servers, 23% in the kernel and the tunnel, 13% with the hypervisor, 1% waiting for the disk and 9% idle.

1. **Three servers finished their pushes at 21 s, and the other nine by 16 s.** The last had the mean work and few idle cores, so it was a slower machine. Pushes cannot move, and their tablets pull only afterwards.
   That is the long tail, and probably the live writes' p99 of 2.5 to 2.8 s from 5 to 15 s. The pushes need leaders that are balanced by speed, and that can move warm.
2. **The machines are still busy.** Compiling fell from 53 to 11 CPU s. The collector (46), the state threads (193) and HTTP (187) were not reduced, and the live load alone takes about 8.5 cores in those threads.
3. **The workers did not shrink** (161 CPU s, against 114 on faster machines). Directly after loading, the fold passes had not finished: the servers ran 885 to 2,158 steps, the slowest the fewest. From 15 s on, most of that time
   is probably states for resyncs, which again set the slowest tablet. No profile was taken. About 11,000 readers moved, and their followers had filtered nothing in advance.

## On one machine

Three alternated runs on 32 cores, with seed 877, TLS, `duration_seconds=20` and zero violations. Three storms ran at once on separate cores. In the second round the virtual cores waited 151 s (0.4.0)
and 462 s for their host, against at most 27 s in the others. Server CPU counts until the last tablet.

| Storm | Build | Catch-up p99, s | Server CPU, s | Poll p99, s | Live write p99, ms | Resident; disk, GB (medians) |
| --- | --- | --- | --- | --- | --- | --- |
| `shift-change` 0.0625, 2 cores a server | 0.4.0 | 2.98, 3.25, 2.87 | 45, 48, 46 | 0.90, 1.14, 0.85 | 90, 90, 78 | 7.7; 4.1 |
| | New | **1.84, 4.82, 1.72** | **20, 20, 19** | 0.12, 0.12, 0.08 | 79, 650, 77 | 8.2; 4.5 |
| `hot-teams` 0.03, 1 core | 0.4.0 | 5.40, 7.18, 4.78 | 17, 24, 19 | 3.9, 5.9, 3.8 | 124, 156, 108 | 4.05; 1.8 |
| | New | 3.48, 5.76, 4.01 | 11, 18, 15 | 0.72, 0.70, 0.61 | 347, 115, 196 | **4.5**; 2.1 |
| `shift-change` 0.03, 1 core | 0.4.0 | 5.54, 5.78, 4.38 | 38, 45, 26 | 3.5, 4.5, 0.7 | 99, 113, 407 | 4.05; 2.4 |
| | New, without the warm-up | 4.63, 5.62, 6.71 | 17, 33, 43 | 2.3, 1.6, 2.7 | 118, 2,552, 116 | 4.06; 2.5 |
| | Also 8 priority patients for each tablet | 6.64, 6.33, 5.03 | 27, 31, 22 | 4.3, 3.7, 3.2 | 100, 88, 80 | 4.1; 2.5 |

- The first storm's medians are 0.62 of 0.4.0's p99 and 0.43 of its CPU time. Its servers have idle cores before the storm, which the stored states and spans need.
- **Without the warm-up and without idle cores, there is no measurable gain.**
- The warm-up probably costs the 0.5 GB, with which `hot-teams` exceeds its limit of 4 GiB. Its live writes are slower too, within the noise.
- Priority patients raise the median p99 by 13%, also within the noise.
