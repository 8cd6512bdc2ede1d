# The storm on 500 machines, and three times the job

## Questions for separate machines

1. Does a cluster of 1,000 machines form in three minutes, and complete a storm with zero violations, also with ten servers killed? The [simulation](thousand-nodes.md) has no TLS, packets or slow machines.
2. Do 36 servers with 4 cores take at most 1.25 times as long for three times the main job as 12 servers for the job itself?

## 500 machines

**1,000 machines were refused; 500 were the most that could be borrowed.** They were 480 servers with one core and 20 generators with four.
`c9bbec8d` ran with 480 partitions, TLS, heaps of 1.5 GiB and no warm-up. The workload was `shift-change.yaml` at scale 1 with seed 953, all 90 million records and 40,000 tablets,
but with a backlog of 14 hours, all tablets offline for 8 to 14 of them, and `duration_seconds: 40`. Each row is one run on a new cluster, directly after loading, with zero violations.

| Run | Node 0 ready after, s | Catch-up p50; p99; slowest, s | p99 of live write; poll; revoke, s | Changes; bytes |
| --- | --- | --- | --- | --- |
| Healthy | 102 | 11.1; **32.3**; 57.4 | 14.9; 10.0; 2.1 | 2.04 billion; 41.7 GB |
| Ten servers of one zone killed between 1 and 5 s | 51 | 5.9; **16.4**; 46.4 | 5.0; 2.3; 2.1 | 2.03 billion; 40.8 GB |

The import took 140 s and the backlog 110 s in the first run. This table is that of the second.

| Phase ends on the servers, s | Half | 90% | Last |
| --- | --- | --- | --- |
| Pushes | 6.7 | 42.8 | 45.2 |
| Catch-ups | 11.9 | 16.7 | 44.9 |

| Cores or rate, at seconds | -30 to 0 | 0 to 3 | 3 to 6 | 6 to 9 | 9 to 12 | 12 to 15 | 15 to 18 | 18 to 47 | Until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server process | 135 | 210 | 200 | 167 | 124 | 127 | 121 | 88.0 | 2658 |
| - compiler threads | 32.0 | 75.9 | 73.2 | 53.4 | 36.5 | 37.1 | 32.8 | 17.8 | 875 |
| Kernel and other programs | 91.0 | 138 | 115 | 107 | 94.1 | 92.6 | 90.5 | 81.0 | 1770 |
| Taken by the hypervisor | 47.3 | 89.4 | 68.3 | 50.1 | 44.8 | 45.9 | 48.8 | 41.5 | 965 |
| Waiting for the disk | 7.0 | 1.9 | 1.7 | 4.4 | 6.5 | 7.1 | 7.9 | 7.9 | 76.1 |
| Idle | 194 | 59.8 | 66.9 | 158 | 207 | 206 | 205 | 224 | 2388 |
| GB pulled | 0.1 | 2.1 | 4.7 | 4.5 | 2.2 | 0.7 | 0.4 | 0.2 | 43.4 |

- **The healthy run was the slower one, probably because of its generators.** Three of the twenty had finished 35 to 78% of their tablets at about 20 s, when most others had finished nearly all. Their live writes fell behind too, and half of the servers' cores were idle. The generators' loops lagged by 1.1 s at the p99, against 0.17 s in the second run.
- **The live load costs 135 cores here, and 21 on 12 servers,** both during the wave of reassignments. A server with 52 writes/s has little to batch, and compiles the same code as a large one.
- **The first cluster never reported `isSettled` in four minutes.** One machine was paused for 84% of the time, needed 352 s to become ready, and was down for part of the load. Eleven others were rated below the usual speed while the cluster was idle, so leaders kept moving. A procedure that waits for `isSettled` does not suit so many shared machines.
- The late ends of the pushes are single requests: the last server had 0.03 of the mean work. Why the slowest tablets took 46 s was not isolated.
- **No limit was measured.** The program without logic finished no tablet on these machines with the settings for 12 servers, and was not repeated.

## Three times the job

`4b095de6` ran `shift-change.yaml` at scale 3 on 36 servers with 4 cores and 192 partitions, with 60 generators, directly after loading, and with zero violations.
The catch-up p50 was 13.4 s, the p99 **24.8 s** and the maximum 47.1 s. The p99 of live writes was 0.81 s, of polls 1.5 s and of revokes 1.7 s.

**The ratio to 12 servers is uncertain.** The same build took 24.9 s on 12 servers at that time, but four of their disks were full. [The release](storm-of-the-release.md) takes 18.7 s, which gives 1.33 against the required 1.25, but it has the larger egress window.
For each 12 servers, the process took 589 CPU s until the p99. The slowest tablets had a pull of 41 s, which may be the read timeout after a lost TCP reset. That was not reproduced.

| Phase ends on the servers, s | Half | 90% | Last | The last |
| --- | --- | --- | --- | --- |
| Pushes | 15.7 | 43.9 | 44.9 | Server 33: 1.23 of the mean work, 0.6 idle and 0.2 stolen cores |
| Catch-ups | 23.1 | 25.9 | 27.2 | Server 14: 0.28 of the mean work, 0.2 idle and 2.3 stolen cores |
| Resyncs | 30.7 | 45.7 | 46.7 | Server 16: 0.82 of the mean work, 0.9 idle and 0.2 stolen cores |

| Cores or rate, at seconds | -30 to 0 | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 47 | Until the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Server process | 68.3 | 72.6 | 75.6 | 73.5 | 67.0 | 68.0 | 62.6 | 1767 |
| - state threads | 14.8 | 22.1 | 28.1 | 26.3 | 19.0 | 13.9 | 14.5 | 544 |
| - http threads | 8.6 | 29.8 | 21.2 | 20.9 | 21.7 | 16.9 | 9.6 | 550 |
| - worker threads | 35.0 | 11.4 | 13.5 | 15.3 | 18.3 | 30.6 | 16.7 | 437 |
| - log threads | 0.9 | 1.1 | 1.1 | 1.0 | 0.9 | 0.8 | 1.1 | 24.0 |
| - store threads | 5.4 | 2.0 | 1.4 | 1.1 | 1.3 | 1.7 | 16.3 | 36.9 |
| - compiler threads | 0.3 | 3.1 | 3.9 | 2.2 | 1.1 | 0.9 | 0.2 | 55.5 |
| - collector threads | 2.1 | 2.8 | 5.6 | 5.9 | 3.8 | 2.3 | 3.3 | 102 |
| - other threads | 1.0 | 0.7 | 0.7 | 0.8 | 0.9 | 0.9 | 0.7 | 20.0 |
| Kernel and other programs | 25.0 | 34.8 | 33.4 | 34.2 | 34.1 | 32.4 | 28.5 | 837 |
| Taken by the hypervisor | 18.4 | 25.0 | 23.0 | 19.2 | 18.4 | 15.2 | 15.8 | 500 |
| Waiting for the disk | 6.0 | 0.7 | 0.5 | 0.5 | 1.2 | 2.1 | 3.6 | 24.5 |
| Idle | 26.1 | 12.0 | 11.4 | 14.6 | 23.2 | 27.9 | 33.3 | 439 |
| Waiting for a core: state | 20.7 | 34.4 | 33.8 | 32.4 | 27.6 | 24.1 | 17.7 | 756 |
| Waiting for a core: http | 11.3 | 33.0 | 38.3 | 37.4 | 33.2 | 24.5 | 11.7 | 828 |
| Waiting for a core: worker | 37.0 | 35.2 | 43.3 | 44.4 | 36.7 | 46.3 | 21.5 | 1018 |
| Thousand writes | 76.0 | 715 | 1068 | 851 | 281 | 99.8 | 77.3 | 15053 |
| GB pulled | 0.3 | 2.1 | 4.6 | 5.7 | 6.2 | 4.5 | 1.0 | 115 |
| Open pushes | 4380 | 55535 | 86683 | 40958 | 10429 | 4436 | 3813 | 979341 |
| Open pulls | 343 | 6526 | 28878 | 46888 | 38535 | 10961 | 392 | 652399 |
| Pages waiting for a build | 0.0 | 0.0 | 31.0 | 146 | 301 | 395 | 3.7 | 4323 |
