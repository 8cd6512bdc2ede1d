# Running on many machines

## Problem

Everything had been tuned over loopback, where a packet costs almost nothing and a commit takes a few milliseconds.
These runs looked for what separate machines change. [docs/reference/performance.md](../docs/reference/performance.md) describes the machines.
Each row is one run, and builds changed between rows, so a difference is rarely the effect of one change alone.

## Storms

"Short" is a tenth of the reference backlog. "Restored" means new processes on a saved copy of the data. Every run that
finished had zero violations.

| # | Scale, backlog | Servers × cores | Build and conditions | Catch-up p99, s | Live write p99, s | Queued writes/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.25, short | 6 × 2 | Bulk write window of 192 KiB | 55.3 | 1.9 | 31,000 |
| 2 | 1, short | 12 × 4 | 192 KiB | 55.7 | 2.0 | 72,000 |
| 3 | 1, full | 24 × 2 | 192 KiB | stopped at 79 s, 44% current | | |
| 4 | 0.25, short | 3 × 4 | 64 KiB; restored, patient indexes not loaded | stopped at 148 s, 72% current | | |
| 5 | 0.25, short | 3 × 4 | As 4, with admission at the receiving node and parallel index loading | 88.4 | 4.9 | 12,000 |
| 6 | 0.25, short | 3 × 4 | As 5, 256 KiB, indexes loaded | 25.6 | 1.8 | 40,000 |
| 7 | 1, short | 12 × 4 | As 5, 512 KiB | 40.8 | 4.9 | 103,000 |
| 8 | 1, full | 12 × 4 | As 7 | stopped: seven disks were full | | |
| 9 | 0.25, short | 3 × 4 | Window proportional to commit latency; a sweep was due | 35.6 | 2.8 | 29,000 |
| 10 | 1, short | 12 × 4 | As 9 | 64.9 | 1.5 | 61,000 |
| 11 | 0.25, short | 3 × 4 | As 9, admission released at the commit, sweeps disabled | 25.1 | 2.2 | 55,000 |
| 12 | 1, short | 12 × 4 | As 11, with paced peer frames | 33.8 | 9.7 | 178,000 |
| 13 | 1, full | 12 × 4 | As 11 | 68.9 | 10.6 | 159,000 |
| 14 | 3, short | 36 × 4 | The build of 11; all servers were killed and restarted during the backlog | 42.4 | 15.5 | 435,000 |
| 15 | 1, 14 hours | 200 × 1 | The build of 11 | 24.9 | 8.1 | 126,000 |
| 16 | 1, full | 12 × 4 | As 13 with a fixed window of 96 KiB; one server killed at 3 s | 88.9 | 4.0 | 48,000 |
| 17 | 1, 14 hours | 200 × 1 | As 15 with 18 million records; ten servers killed and restarted at least twice | 68.0 | 21.3 | 32,000 |

Loading scale 1 with the full backlog took 22 minutes on 12 × 4 cores and 30 minutes on 24 × 2. Runs 11, 12 and 14 gave a ratio of 1.69
between the largest and the smallest p99. Run 13 had a p50 of 40.1 s, sent 61 GB, and had a revoke p99 of 5.4 s. Runs 11 to 13 and 16
were restored, with sweeps disabled.

### After the tuning on one machine

Each of these loaded its data in the processes that served the storm. "Tiny" is 9 million records and a backlog of 15 writes/s,
which leaves mostly handshakes and pushes.

| # | Scale, backlog | Servers × cores | Build and conditions | Catch-up p50, p99, s | Live write p99, s | Revoke p99, s | Queued writes/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 0.25, short | 3 × 4 | `8b0f954`, a window of 48 KiB | 13.1, 28.8 | 0.25 | 0.5 | 36,000 |
| 19 | 1, tiny | 12 × 4 | `8b0f954` with 256 KiB; 24 generator cores, saturated | 16.4, 27.0 | 10.6 | 2.2 | 159,000 |
| 20 | 1, tiny | 12 × 4 | As 19 with 60 generator cores | 10.0, 28.6 | 1.9 | 2.9 | 163,000 |
| 21 | 1, full | 16 × 3 | `8b0f954` with 256 KiB | 31.2, 70.3 | 7.4 | 2.5 | 174,000 |
| 22 | 1, full | 12 × 4 | The same; the hypervisor took 0.7 to 1.2 cores of one server | 27.9, 95.9 | 11.3 | 2.9 | 140,000 |
| 23 | 1, tiny | 12 × 4 | `dd8d32b` with `DrainController` | 12.3, 22.5 | 0.38 | 0.9 | 185,000 |
| 24 | 0.25, short | 3 × 4 | The same | 11.4, 26.0 | 0.58 | 1.1 | 46,000 |
| 25 | 1, tiny | 12 × 4 | `f32020d`; one machine destroyed at 3 s | 12.5, 38.8 | 7.0 | 30.3 | 103,000 |
| 26 | 1, full | 12 × 4 | `7581be3`; one machine destroyed at 3 s | 30.8, 68.0 | 6.4 | 30.9 | 65,000 |
| 27 | 1, full | 8 × 6 | `7581be3` | stopped while loading | | | |
| 28 | 0.25, short | 3 × 4 | `538bd65` | 12.2, 25.4 | 1.5 | 2.3 | 47,000 |
| 29 | 1, short | 12 × 4 | `538bd65` | 13.9, 33.1 | 1.7 | 1.3 | 165,000 |
| 30 | 3, short | 36 × 4 | `538bd65` | 15.6, 51.9 | 6.1 | 2.7 | 348,000 |
| 31 | 1, full | 12 × 4 | `4e2fd2d`, after [the work on the tail](storm-scheduling.md#the-tail-of-live-writes); 52 generator cores | 23.5, 51.3 | 1.6 | 0.94 | 187,000 |

Loading the full backlog took 14 to 17 minutes. In run 27, eight servers in three zones put a whole copy on two servers, whose
32 GB disks filled. Sweeps were enabled. Every storm began less than 15 minutes after its first purge, and only run 22 could have
reached that time, in its last 45 s.

## Sizing the bulk write window

A window of 48 KiB suits a commit of a few milliseconds. Here a live write takes 20 ms without a storm, so in run 18 the servers were half idle
while pushes waited for up to 27 s, longer than the client's timeout. Scaling the window by the fastest commit had not prevented that.

`DrainController` compares, once a second, the time that the queue needs at the measured rate with the time left until its oldest push
has waited 18 s. It multiplies the window by that ratio, up to six times in all. A storm that drains in time keeps the small window.

- Against 48 KiB (runs 18 and 24), the push step's p99 fell from 24.2 to 19.1 s, and live write p99 rose from 245 to 584 ms.
- Against a fixed 256 KiB (runs 20 and 23), the push step's p99 was about equal, and live write p99 fell from 1,909 to 383 ms.

The collector's options also changed within both pairs.

## Where the full storm's time goes

Pushes end after 20 to 28 s, and the rest is pulls on saturated machines. These are the samples of one server in the first minute of run 26:

| Threads | Share | Largest items |
| --- | --- | --- |
| Workers | 29% | Filtering and compressing blocks, and reading patient states from the store |
| I/O | 27% | TLS, egress and live requests |
| State | 20% | Applying entries, 6% |
| Collector | 13% | |
| Compaction | 5% | |
| JIT compiler | 4% | |

- The state thread used 0.3 to 0.55 cores, so it was not the limit. The median catch-up shows no gain from 16 servers over 12.
- The live load and the wave leave `CacheWarmer` about 0.4 cores, so blocks are still being filtered during the storm.
- A 12 GiB heap leaves about 2 GB of page cache for 17 GB of files, so states are read from the disk.
- The 30 s timeout set the p99 of run 25, but not that of run 26, in which most surviving servers were saturated for over 50 s. The clients'
  detection of a lost machine was therefore not changed.

In run 31, pushes ended after 23 s, and live writes were slowest from 15 to 25 s, with a p99 of 3.1 s. That run has no profile. The servers used
1,940 CPU-seconds in 86 s, or 22.5 of their 48 cores.

Not tried: moving a pull that already waits on a slow server to an idle follower. `ReaderSpill` decides only when a pull arrives.
In run 22 one server was mostly idle from 45 s, while the storm lasted 116 s.

## Bugs found

- **Loading triggered the balancer.** With a load window of 60 s, the controller swapped leaders every few minutes of the import, and then
  replicas. Runs 21 and 22 began with recently moved leaders, whose caches are empty, and with replica moves that had started up to two minutes
  earlier. The window is now 30 minutes, and run 26 moved nothing in the minute before its storm. The gain was not measured alone.
- **The generator's `busyPercent` hid a saturated machine.** It was 52% in run 19, while the tunnel and the kernel used the rest. The
  warning about event loop lag did appear.
- **Not explained:** in run 26, the controller needed three attempts to transfer one leader during the storm. The old leader won the next election twice.
- **Congestion collapse of bulk pushes.** In run 4, one generator had 297 queued writes answered in 20 s. A forwarded
  push timed out after 1.5 s in its leader's admission queue, and the router queued it twice more. The tablet then got
  `retry` and moved to a follower, which forwarded it again. A push now waits at the node that received it, and is
  refused after 25 s there. `BulkPushTest` fails without that. Its first version passed either way, because its queue
  drained before the timeout.
- **The first fix held admission too long,** until the mirrors had the writes, so servers were partly idle while tablets
  waited (runs 5 to 10). It is now released at the commit.
- **The heap shrank.** G1 reduced an idle 4 GB heap to 70 MB, and later paused for 4.8 s to grow and touch it again.
  Nodes now run with `MaxHeapFreeRatio=100`.
- **Patient indexes loaded on one thread.** A minute after a restart, 44% of the state thread's samples were index
  loads for writes. All four maintenance threads now load them.
- **The generator queued for a lost machine.** Its connect timeout was 30 s instead of the client's 5 s, and writes took
  turns to time out on a shared pool, so the growth run reported write latencies of up to 301 s. They now fail together.
  That run was not repeated.

## Options that were dropped, and wrong guesses

| Option | Result |
| --- | --- |
| Many small servers, to have more state threads | The process got 1.05 of 2 cores, and the compiler and collector took about 45% of that (runs 1 and 3). |
| A bulk window of 4 KiB per millisecond of commit latency | A larger window lengthens commits, which enlarges the window. Queues drained in 22 s, but live writes had a median of up to 3.6 s (runs 12 and 13). |
| At most 1,400 peer frames/s per node, and 6 ms between syncs | With followers at scale 0.3, live write p99 went from 369 to 383 ms and propagation p99 from 765 to 1,005 ms. Run 12 has no control. |
| 20,000 instead of 40,000 wake-ups/s for followers | At scale 0.3 on 9 × 4 cores: 14% less CPU, live write p99 from 562 to 369 ms, propagation p99 from 712 to 765 ms. One pair of runs did not justify another default. |
| Saving the data with hard links | An erasure sweep, due 15 minutes after the backlog's first purge, rewrote the files while the links retained the old ones (run 8). |

## What limits the design

These are extrapolations from the measured costs.

**At 1,000 machines:**

- Messages between partitions stop sharing frames. A node's mirrors and directories are on any other node, so each such
  message becomes its own packet. Under the same load per node, one of 3 servers sent about 4,500 packets/s and one of
  12 about 7,400. From scale 1 to 3, queued writes per server fell from 13,800/s to 9,700/s.
- The slowest machine sets the tail. From 12 to 36 servers the median catch-up rose by 12% and the p99 by 57%.
- A team is served by its three replicas only. With 200 one-core servers, a first download took up to 97 s while the
  processes used about a third of the cores. 2,000 teams cannot load 1,000 machines evenly.
- The controller is a smaller limit. 200 nodes formed and balanced, and their status has 321 KB. Its planning pause at
  1,000 nodes is about 55 ms while replicas move ([placement.md](placement.md)).

**At ten times the customer:**

- CPU: the reference storm cost 1,990 CPU-seconds with the live load, so ten times that in 30 s needs up to 660
  cores that the processes really get.
- Memory: a server with 750,000 patient replicas retained 5.2 GB of heap, or 7 KB each, so the cluster needs about 620 GB of
  live heap. A patient whose index is not in memory is read from disk on the state thread.
- One state thread per node used 0.5 to 0.65 cores at 2,100 live writes/s and a storm or reassignment wave. Larger
  machines therefore help less than more machines.
- Egress: 510 GB in 30 s is 17 GB/s, the static limit of 35 such servers.
- Disk: 2 TB with three replicas, which a sweep rewrites if purges touched all of it.
- 20,000 teams are a tenth of the controller's limit.

## Copysets

These are simulated runs of the production code with its checkers, one seed each: 25,000 writes/s for 2 s, 5% of them mirrored, two teams per partition,
one shard, one zone, and the 5 ms of batching of a busy node. The table has the peer frames that a node sends per second, and in brackets those after 5% of the nodes (one of 12) were killed.

| Nodes, partitions | Today's placement | Two overlapping copysets per node | Disjoint copysets |
| --- | --- | --- | --- |
| 12, 64 | 1,121 (1,005) | 564 (521) | 440 (403) |
| 48, 256 | 1,419 (1,364) | 564 (542) | 387 (369) |
| 300, 1,000 | 515 (499) | 342 (327) | 277 (263) |

- Copysets save 60 to 73% of the frames at 48 nodes. At 300, a node has only 83 writes/s, so few frames are shared under any placement. Write latency was the same.
- With today's placement, two of 48 and 15 of 300 killed nodes left 0.4% and 0.8% of the writes unapplied, as expected if some partitions lose their majority. Disjoint
  copysets left none in these draws. They lose a majority less often, and then for more partitions.
- They were not adopted. They gained nothing in a skeleton of the storm on 12 servers, and a lost or slow node's leaders would go to two peers instead of up to ten.
  The prototype changed only the initial placement.

With 5,000 writes/s, 300 nodes formed in 6.6 simulated seconds. The 15 killed ones were ready 0.6 s after their restart, and 10 s later every node led 3 or 4 partitions.
The runs at 25,000 writes/s were stopped before that step, because the checker takes minutes for 2,000 teams.

15 processes on 6 cores ran the storm at scale 0.015 with one killed and restarted: catch-up p99 5.7 s and zero violations. Memory allowed no more.

## Results of release 0.1.0

Each is a single run with TLS, three replicas and zero violations. Generators had 42 to 56 cores for each 48 server cores, and
their event loops lagged by up to 0.8 s at p99.

### The reference storm on 48 cores

`shift-change.yaml` at scale 1 on 12 servers with 4 cores and a 12 GiB heap each, 48 partitions and default settings. Each storm ran in
the processes that had loaded the data.

| | Target | All servers | One machine destroyed at 3 s |
| --- | --- | --- | --- |
| Commit | | `4e2fd2d` | `7581be3` |
| Catch-up p50, s | | 23.5 | 30.8 |
| Catch-up p99, s | 30; 45 with a lost server | **51.3** | **68.0** |
| Live write p50 in the storm, ms | | 38 | 72 |
| Live write p99 in the storm, ms | 100 | 1,555 | 6,382 |
| Revoke; purge p99 in the storm, ms | 1,000 | 941; 941 | 30,949; 30,687 |
| CPU per server in the storm, s | | 141 to 184 | up to 197 |
| Peak resident memory per server, GB | | 13.9 to 14.0 | 14.1 to 14.3 |
| Peak disk per server, GB | | 16.6 to 17.8 | 16.3 to 17.5 |

The runs below precede `4e2fd2d`.

A storm accepts 4.3 million queued writes and delivers 1.41 billion changes in 51 GB. On `7581be3`, a busy server sent 85 to 150 MB/s; at
the static limit, all bytes would take 8.7 s. The limit is CPU: the live load and the reassignment wave alone keep about three
of four cores busy. Without a storm, live writes on `7581be3` had a p50 of 20 to 25 ms and a p99 of 65 to 96 ms in each 5 s.

A killed process resets its connections. When a machine disappears silently, a request in progress on it waits for the
client's timeout, which sets the revoke and purge p99 of the second run. The generator waits 30 s, and the Java client 20 s plus
its allowance for the upload.

### Servers in proportion to the load

The same workload on `538bd65`, with a tenth of the backlog's write rates and `duration_seconds: 30`. Each server has 4 cores, a
12 GiB heap, 4 partitions to lead and default settings.

| Scale | Servers | Storm tablets | Catch-up p50, s | p99, s | Queued writes/s | Live write p99, s | Revoke p99, s | CPU per server, s | Memory, GB | Disk, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.25 | 3 | 10,000 | 12.2 | 25.4 | 47,000 | 1.5 | 2.3 | 63 to 71 | 14.0 | 7.3 |
| 1 | 12 | 40,000 | 13.9 | 33.1 | 165,000 | 1.7 | 1.3 | 78 to 108 | 14.1 | 7.6 |
| 3 | 36 | 120,000 | 15.6 | 51.9 | 348,000 | 6.1 | 2.7 | 98 to 140 | 14.1 | 8.0 |

Memory and disk are the highest of any server. The largest p99 is 2.05 times the smallest; the target is 1.5. The medians differ by
a factor of 1.28. The slowest servers set the p99: in the first 20 s at scale 3, most sent 60 to 85 MB/s, and three sent 15 to 26.

### Runs on older builds

These precede the columnar blocks and the current admission of pushes. The following run limited each node to 20,000 wake-ups/s
instead of 40,000. The growth run queued forwarded pushes at their leader and loaded patient indexes on one thread.

#### All tablets following

`all-following.yaml` with `record_count: 9000000`: 380,000 tablets follow 25,000 writes/s on 30 servers with 4 cores.

| | Target | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Acknowledgement to tablet, changes | p99 of 2,000 ms | 301 | 1,169 |
| Acknowledgement to tablet, removals | p99 of 2,000 ms | 0 | 764 |
| Live write | | 62 | 391 |

Each server used 1.7 to 2.0 cores, 5.9 GB of memory with a 5 GiB heap, and at most 0.5 GB of disk.

#### 200 servers

`shift-change.yaml` at scale 1 on 200 one-core servers with 1,024 partitions and 9 generators. Tablets were offline
for 8 to 14 hours of a backlog of 300 writes/s.

| Records | Fault | Catch-up p50, s | p99, s | Maximum, s | Live write p99, s | CPU per server, s | Memory, GB | Disk, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 90 million | none | 10.2 | 24.9 | 96.9 | 8.1 | 10 to 39 | 2.6 | 1.4 |
| 18 million | 10 servers killed and restarted | 13.3 | 68.0 | 86.5 | 21.3 | 9 to 54 | 2.5 | 0.3 |

The ten servers were killed about 2 s into the storm and again after 37 to 57 s, one of them a third time. The cluster
had settled by the end of the run.

Throughput is not linear in cores: the first run accepted 126,000 queued writes/s, fewer than 12 servers with 4 cores.

#### Growing and losing a server

Six servers with 2 cores, 48 partitions, 9 million records and 2,500 writes/s, with a replacement timeout of 30 s. Six
more were started, and later the machine of the controller's leader was destroyed. No admin command was used.

| Period | Until settled, s | Replicas per server afterwards | Live write p99 in each 5 s, ms |
| --- | --- | --- | --- |
| 6 servers | | 24 | 38 to 59 |
| Moving 72 replicas | 46 | 12 | 71 to 299 |
| 12 servers | | 12 | 28 to 57 |
| One destroyed | 43 | 12, and 16 in its zone | 23 to 59, from 35 s after the loss |

For the first 35 s, more than 1% of the writes were sent to the lost machine and waited for timeouts.
