# The storm with node speeds, postponed background work and the catch-up queue

## Question for separate machines

Do [leaders that follow speed](slow-nodes.md) and [postponed background work](background-work.md) remove [the tail](storm-after-scheduler.md), and what do the faults now cost?
Uneven machines and copysets need 12 servers and 20 generators.

## Result

**The slow server no longer sets the tail, but the healthy storm still misses 15 s.** `shift-change.yaml` ran at scale 1 with seed 953 and TLS, on two sets of 12 servers with 4 cores.
Each row is one run with zero violations. Unless a row says otherwise, the servers had restarted from a copy and finished their warm-up. `517a226a` is `2ed416e5` without a fix for a catch-up limit of 1.

| Set | Build | Run | Catch-up p50; p99; slowest, s | p99 of live write; poll; revoke, s | Live write p99 in the worst 5 s, s | CPU s until the p99 | Stolen cores until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | `b7be6329` | Healthy, with most folds done | 10.2; 18.9; 26.9 | 3.2; 0.82; 1.2 | 4.8 | 476 | 5.4 |
| A | `364848de` | One server on one core from 0 s | 13.0; 32.2; 40.7 | 1.3; 3.0; 1.9 | 2.7 | 682 | 6.7 |
| A | `1cf7a429` | The same | 12.5; 30.9; 34.9 | 2.3; 9.1; 2.7 | 4.2 | 680 | 3.7 |
| A | `6d2a51cf` | A zone cut off at 2 s | 18.4; 44.0; 57.6 | 3.4; 7.7; 3.4 | 9.0 | 658 | 2.8 |
| B | `6320834c` | **Healthy, directly after loading** | 10.3; **21.5**; 27.4 | 0.53; 1.3; 1.2 | 0.78 | 498 | 7.8 |
| B | `517a226a` | Healthy | 8.9; **17.8**; 21.4 | 0.48; 1.4; 0.92 | 0.81 | 442 | 5.2 |
| B | `6320834c` | One server on one core from 0 s | 11.2; **21.3**; 25.5 | 0.51; 1.2; 1.3 | 0.91 | 496 | 6.3 |
| B | `6320834c` | A zone cut off at 2 s | 15.4; **36.6**; 47.5 | 3.4; 5.8; 3.7 | 3.8 | 572 | 2.4 |
| B | `517a226a` | One server cut off at 3 s | 13.3; **32.3**; 37.3 | 4.3; 6.6; 4.2 | 7.1 | 688 | 8.2 |
| B | `6320834c` | The same at 15 s, by a mistake | 8.6; 22.7; 28.8 | 3.1; 5.2; 2.7 | 3.2 | 500 | 6.3 |

**The limit is 6.9 s:** the storm's 33.6 GB at the 4.85 GB/s of the program without logic on set B. The run directly after loading takes **3.1 times the limit**, and the one after a restart 2.6 times.
That program itself had a p99 of 10.2 s on set B, and 14.2 s on set A.

**The gains were not separated at this size,** and the two sets differ. Postponing shows in its own row of the table: store threads fell from 63 CPU s to 10. The generator also changed
between the sets: it [opens more connections](queued-writes.md) before the storm, and the live write p99 of 3.2 s on set A was probably its own lag.

These tables are those of the run directly after loading. Its largest server had 11.8 GiB of resident memory and 16.4 GB of disk.

| Phase ends on the servers, s | Half | 90% | Last | The last |
| --- | --- | --- | --- | --- |
| Pushes | 14.0 | 25.4 | 25.5 | Server 4: 0.89 of the mean work, 0.3 idle and 1.4 stolen cores |
| Catch-ups | 17.9 | 24.6 | 26.0 | Server 4: 0.25 of the mean work, 0.3 idle and 1.4 stolen cores |
| Resyncs | 22.8 | 27.2 | 27.4 | Server 8: 0.41 of the mean work, 0.4 idle and 1.7 stolen cores |

| Cores or rate, at seconds | -30 to 0 | 0 to 4 | 4 to 8 | 8 to 12 | 12 to 16 | 16 to 20 | 20 to 24 | 24 to 28 | Until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server process | 21.1 | 23.9 | 24.2 | 24.7 | 23.0 | 22.3 | 16.7 | 13.6 | 498 |
| - state threads | 4.8 | 7.0 | 9.3 | 9.1 | 7.0 | 5.4 | 5.1 | 5.3 | 158 |
| - http threads | 2.8 | 9.5 | 7.3 | 7.0 | 6.7 | 5.2 | 3.9 | 3.6 | 149 |
| - worker threads | 10.1 | 3.4 | 3.9 | 4.4 | 6.4 | 8.8 | 5.6 | 3.1 | 115 |
| - log threads | 0.4 | 0.4 | 0.4 | 0.4 | 0.3 | 0.3 | 0.4 | 0.6 | 7.7 |
| - store threads | 1.9 | 0.6 | 0.4 | 0.4 | 0.4 | 0.4 | 0.5 | 0.5 | 9.5 |
| - compiler threads | 0.1 | 1.1 | 1.4 | 1.4 | 0.6 | 0.6 | 0.3 | 0.1 | 20.9 |
| - collector threads | 0.7 | 1.1 | 1.9 | 1.7 | 1.3 | 1.3 | 0.5 | 0.3 | 30.2 |
| - other threads | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 6.1 |
| Kernel and other programs | 7.8 | 9.8 | 11.4 | 10.7 | 11.5 | 9.8 | 9.4 | 9.7 | 227 |
| Taken by the hypervisor | 7.4 | 9.4 | 9.4 | 8.3 | 6.7 | 5.7 | 5.8 | 5.5 | 168 |
| Waiting for the disk | 0.9 | 0.2 | 0.2 | 0.1 | 0.2 | 0.4 | 0.5 | 0.5 | 4.9 |
| Idle | 10.4 | 4.2 | 4.0 | 4.1 | 6.6 | 9.8 | 15.4 | 18.9 | 137 |
| Waiting for a core: state | 6.6 | 11.6 | 11.7 | 11.1 | 10.5 | 8.3 | 5.8 | 4.5 | 222 |
| Waiting for a core: http | 3.7 | 10.8 | 12.8 | 12.9 | 11.1 | 8.0 | 4.7 | 3.1 | 231 |
| Waiting for a core: worker | 10.7 | 10.0 | 12.8 | 13.9 | 15.1 | 14.9 | 9.1 | 4.5 | 281 |
| Thousand writes | 25.3 | 251 | 408 | 329 | 176 | 54.6 | 31.7 | 29.8 | 4924 |
| GB pulled | 0.1 | 0.8 | 2.1 | 2.4 | 2.3 | 1.4 | 0.7 | 0.4 | 37.4 |
| Open pushes | 1102 | 17814 | 30273 | 17171 | 6266 | 2237 | 889 | 604 | 290226 |
| Open pulls | 86.9 | 1712 | 6769 | 11217 | 8986 | 3659 | 682 | 57.0 | 128728 |
| Pages waiting for a build | 0.0 | 0.0 | 0.0 | 0.0 | 158 | 118 | 38.3 | 0.0 | 1187 |

## What stands in the way

1. **The servers get about half of their cores.** In the first 12 s the process has 24 of 48, the kernel and the tunnel 11, and the hypervisor 9. At 24 cores, 15 s are 360 CPU s, and the storm takes 498.
2. **A server that falls behind is noticed after 10 s.** Server 4 lost 1.4 cores to its hypervisor, kept its leaders until then, and finished its pushes at 25 s. From 16 s, 10 to 19 cores were idle.
3. **The peers of a lost server take its work.** With a zone lost, one server had 1.58 times the mean pushes, and 11 of 32 cores were idle from 28 s. Wider copysets are untried.
4. **The cut at 3 s is slower than before** (22.6 s on other machines, cut at 1 s). It had 17,214 `queued` responses and a server that lost 1.5 cores. Whether the queue, the leader moves or the machine caused it was not isolated.
5. **Healthy storms move leaders,** 12 in the run above, because these machines are uneven.

## Rolling restart

After the healthy storm of `517a226a`, `bench-node roll` restarted all twelve servers in 341 s under the live load, with zero violations. In nine restarts, the live write p99 stayed at or below 0.3 s in each 5 s.
The other three had 2.3, 5.1 and 0.6 s, so **0.5 s is missed**. The two long stalls came 20 to 35 s after the stop, which suggests the return of leaders to a cold node. That was not isolated.

## On one machine, against 0.4.0

`865ba9d5` and `fcaab437` ran alternately, three times each, with seed 1201, TLS and 16 partitions. Four storms ran at once on separate cores: `shift-change` at scale 0.03 with two cores a server, and the others at 0.02 with one.
**A timeout of 200 s ended five storms of 0.4.0,** among them its whole slowest round, so the comparison is incomplete. The finished ones had zero violations.

| Workload | Catch-up p99, s: 0.4.0 | New | Server CPU, s: 0.4.0 | New | Live write p99, ms: 0.4.0 | New | Poll p99, ms: 0.4.0 | New |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `shift-change` | 1.58 | 0.96, 1.95, 1.65 | 18.3 | 7.8, 13.2, 11.7 | 79 | 53, 81, 72 | 982 | 129, 379, 130 |
| `visit-bursts` | 3.63, 2.88 | 1.07, 2.35, 1.60 | 13.8, 12.7 | 4.6, 8.5, 6.9 | 96, 78 | 60, 102, 81 | 2,451, 2,076 | 107, 229, 247 |
| `hot-teams` | 4.65, 3.59 | 2.91, 3.42, 3.34 | 37.1, 31.1 | 17.3, 48.6, 19.1 | 88, 82 | **409, 155, 190** | 2,871, 2,517 | 159, 233, 278 |
| `first-time-10` | 15.97, 16.19 | 3.03, 5.14, 3.38 | 48.4, 47.3 | 9.2, 15.9, 10.9 | 86, 75 | 66, 101, 106 | 1,989, 1,832 | 83, 253, 368 |

`shift-change` shows no gain in its p99 at this size, where the new build's generator was 80 to 96% busy. **Revokes are slower in every workload:** 62 to 176 ms against 16 to 73, with two or three in each storm.
Resident memory is about 300 MiB higher, so five of nine one-core storms exceeded their 4 GiB. The host's speed varied between the rounds.

## Failures of the method

- A copy that is saved directly after loading filled the disks, because folds rewrite 8 GB a server within three minutes. That run was discarded. The later ones moved the copy's replaced files to a second volume.
- Three servers at scale 0.25 took 24.6 s with `d4483e64`, against 11.5 s on other machines, because one of them was about 1.5 times slower for each instruction. One run on borrowed machines cannot compare two builds.
