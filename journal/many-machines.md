# The storm on many small machines

## Questions for separate machines

1. With copysets and quiescent groups, what does a one-core server spend on the live load and the storm? On one machine, packets cost almost nothing.
   Thirty servers at scale 0.25 have the load of each of 120 at full size, and are the smallest cluster in which a node's peers are a small part of all.
2. Do 120 servers then reach a p99 of 30 s, and does a cluster of 1,000 machines form and complete a storm?

## Result

**120 one-core servers reach a p99 of 28.7 s** on the whole main job, where 0.4.0 took 115 s for a third of it. No larger cluster has run; [the simulation](thousand-nodes.md) has 999 nodes.
Each row is one run with seed 953, TLS, heaps of 1.5 GiB, no warm-up and zero violations, directly after loading.

| Servers; partitions; scale | Build | Import; backlog, s | Catch-up p50; p99; slowest, s | p99 of live write; poll; revoke, s | Live write p99 in each 5 s before the storm, ms |
| --- | --- | --- | --- | --- | --- |
| 30; 120; 0.25 | `d4483e64` | 147; 386 | 13.5; 33.7; 38.1 | 0.72; 2.3; 1.5 | 142 to 285 |
| 120; 240; 1 | `4fc1ba49` | 216; 479 | 12.4; **28.7**; 36.0 | 2.6; 1.9; 2.1 | 151 to 321 |

The limit is 7.0 s: 33.7 GB at the 4.8 GB/s of the program without logic. That program had a p99 of 15.0 s, but five of its servers and one generator started late, so both figures are rough.

| Phase ends on the servers, s | Half | 90% | Last | The last |
| --- | --- | --- | --- | --- |
| Pushes | 21.1 | 30.3 | 35.6 | Server 3: 0.44 of the mean work, 0.1 idle and 0.1 stolen cores |
| Catch-ups | 24.0 | 29.7 | 35.9 | Server 37: 1.10 of the mean work, 0.0 idle and 0.2 stolen cores |
| Resyncs | 20.9 | 28.0 | 33.7 | Server 40: 2.33 of the mean work, 0.1 idle and 0.1 stolen cores |

| Cores or rate, at seconds | -30 to 0 | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 37 | Until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server process | 65.0 | 57.0 | 54.5 | 55.0 | 53.9 | 47.5 | 41.7 | 60.7 | 1498 |
| - state threads | 14.9 | 15.7 | 17.5 | 16.9 | 17.0 | 16.4 | 16.1 | 14.4 | 477 |
| - http threads | 5.9 | 14.4 | 10.5 | 10.1 | 9.7 | 7.7 | 6.3 | 5.3 | 286 |
| - worker threads | 22.3 | 5.1 | 4.5 | 6.0 | 7.8 | 6.3 | 4.2 | 14.6 | 166 |
| - log threads | 2.3 | 1.0 | 1.1 | 1.2 | 1.8 | 3.1 | 4.2 | 3.1 | 56.4 |
| - store threads | 2.6 | 0.8 | 0.8 | 0.8 | 0.9 | 1.2 | 1.7 | 11.4 | 28.3 |
| - compiler threads | 10.4 | 17.1 | 17.8 | 15.7 | 13.5 | 9.8 | 6.2 | 6.2 | 395 |
| - collector threads | 3.6 | 1.3 | 1.4 | 2.2 | 2.2 | 1.4 | 1.3 | 4.1 | 48.0 |
| - other threads | 2.8 | 1.4 | 1.4 | 1.5 | 1.5 | 1.5 | 1.6 | 1.5 | 42.5 |
| Kernel and other programs | 27.2 | 37.5 | 40.4 | 38.4 | 37.3 | 32.8 | 31.6 | 27.7 | 1048 |
| Taken by the hypervisor | 12.9 | 24.6 | 26.3 | 25.2 | 20.7 | 13.8 | 8.8 | 11.3 | 587 |
| Waiting for the disk | 1.0 | 0.1 | 0.0 | 0.0 | 0.3 | 0.9 | 1.6 | 0.9 | 12.1 |
| Idle | 13.5 | 0.9 | 0.4 | 0.9 | 9.5 | 25.3 | 36.3 | 19.4 | 316 |
| Waiting for a core: state | 46.6 | 93.5 | 95.4 | 91.9 | 77.0 | 52.5 | 35.9 | 33.3 | 2189 |
| Waiting for a core: http | 25.1 | 90.2 | 72.0 | 69.7 | 58.2 | 35.7 | 20.6 | 18.9 | 1709 |
| Waiting for a core: worker | 55.9 | 36.3 | 35.5 | 44.9 | 46.7 | 29.4 | 14.0 | 30.2 | 1021 |
| Thousand writes | 25.3 | 135 | 285 | 296 | 174 | 102 | 42.2 | 29.3 | 5131 |
| GB pulled | 0.1 | 0.6 | 1.7 | 2.2 | 1.9 | 1.1 | 0.5 | 0.4 | 39.6 |
| Open pushes | 1356 | 20366 | 37418 | 24127 | 11254 | 4320 | 1513 | 1087 | 489514 |
| Open pulls | 109 | 1353 | 3020 | 4384 | 3257 | 1074 | 303 | 109 | 66136 |
| Pages waiting for a build | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

## What stands in the way

- **Compiling takes a quarter of the process,** because a machine with 4 GiB omits the warm-up. The kernel, the tunnel and the hypervisor take more than the process.
- **Pushes set the tail.** From 20 s, 25 to 36 cores were idle. A server leads two partitions, so one transfer changes its work by half.
- **Live writes have a p99 of 2 to 5 s** in the first 20 s of the storm. The cause was not isolated.

**Failure:** in the first attempt, the kernel killed 23 of the 30 servers within seven minutes, on an empty cluster. The warm-up's check of free memory counted only the used part of a cache that was wholly resident.
It now counts all of it; see [jit-warm-up.md](jit-warm-up.md).
