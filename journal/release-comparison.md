# The storm of 0.5.0 against 0.4.0, on one machine

The target is a catch-up p99 and a server CPU time of at most 0.66 of 0.4.0's (`865ba9d5`) for `shift-change.yaml` at scale 0.125, with no other workload more than 10% slower.

## Result

**At scale 0.0625, `08f284b8` has 0.53 of the p99 and 0.34 of the CPU time in the storm.** The ranges do not overlap, and all twelve storms had zero violations.
**Scale 0.125 was not run,** because six runs did not fit the machine's time. Of the other workloads, only `hot-teams.yaml` was compared.

| Ratio of the medians, new to 0.4.0 | `shift-change` | `hot-teams` |
| --- | --- | --- |
| Catch-up p50; p99; slowest | 0.65; **0.53**; 0.33 | 0.27; **0.35**; 0.18 |
| Server CPU until the last catch-up | **0.34** | **0.22** |
| Server CPU in 20 s | 0.90 | 0.81 |
| Live write p99 in 20 s | 0.53 | 1.07 |
| Poll p99 in 20 s | 0.06 | 0.03 |
| Slowest revoke in 20 s | 1.00 | **1.24** |
| Peak resident memory; disk | 1.01; 1.09 | 1.02; 1.03 |

- **The storm's CPU time also falls because the storm is shorter:** about 2.5 s instead of 7.3 s, each with its live load and background work. In the same 20 s, the servers save only 10%. What they compute after the storm was not profiled.
- **Revokes in `hot-teams` are slower by the median.** Each run has only three, and the ranges overlap, so this neither shows nor excludes a regression. [Access latency](access-latency.md) has more runs.
- One new run of `hot-teams` had a live write p99 of **410 ms** in 20 s, against 128 ms in its storm. The cause is unknown.
- A whole new run takes about a minute longer, which is the servers' [warm-up](jit-warm-up.md). Loading takes as long as before.

## Every run

The rows are in the order of the runs. A latency has two figures: until the last catch-up, and in the 20 s from time 0. Only the second covers the same operations for both builds.
Revokes are few (2 or 3 in a storm; 8 in 20 s, or 3 for `hot-teams`), so their p99 is the slowest one. Memory and disk are those of the largest server.

`shift-change.yaml`, scale 0.0625:

| Build | Catch-up p50; p99; slowest, s | Server CPU in the storm; 20 s, s | Live write p99, ms | Poll p99, ms | Revoke p99, ms | Memory; disk, MiB | Generator busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1.68; 3.41; 7.32 | 40.7; 64.1 | 94; 73 | 1,193; 913 | 59; 59 | 7,288; 3,840 | 12% |
| New | 0.88; 1.72; 2.39 | 13.7; 59.0 | 53; 39 | 67; 51 | 45; 128 | 7,366; 4,163 | 23% |
| 0.4.0 | 1.80; 2.87; 7.19 | 39.9; 61.6 | 78; 60 | 1,441; 1,044 | 86; 86 | 7,285; 3,896 | 12% |
| New | 1.12; 1.74; 2.35 | 14.0; 57.7 | 59; 36 | 266; 70 | 60; 60 | 7,379; 4,169 | 24% |
| 0.4.0 | 1.73; 3.25; 7.26 | 41.9; 64.3 | 89; 67 | 464; 382 | 59; 59 | 7,303; 3,726 | 13% |
| New | 1.15; 1.82; 2.59 | 14.5; 43.0 | 64; 35 | 81; 52 | 45; 58 | 7,346; 4,168 | 23% |

`hot-teams.yaml`, scale 0.02:

| Build | Catch-up p50; p99; slowest, s | Server CPU in the storm; 20 s, s | Live write p99, ms | Poll p99, ms | Revoke p99, ms | Memory; disk, MiB | Generator busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 3.44; 4.26; 8.95 | 29.0; 44.9 | 133; 113 | 3,447; 3,387 | 50; 50 | 3,830; 1,077 | 20% |
| New | 0.82; 1.51; 1.86 | 6.5; 28.1 | 115; 101 | 226; 93 | 126; 126 | 3,938; 1,386 | 44% |
| 0.4.0 | 3.08; 4.26; 11.13 | 34.1; 46.2 | 139; 121 | 3,152; 3,027 | 36; 65 | 3,845; 1,366 | 18% |
| New | 1.25; 2.01; 2.86 | 9.8; 36.4 | 172; 129 | 263; 197 | 76; 76 | 3,897; 1,344 | 33% |
| 0.4.0 | 2.46; 3.68; 10.28 | 29.7; 40.4 | 107; 167 | 2,791; 2,613 | 211; 211 | 3,847; 1,341 | 18% |
| New | 0.79; 1.40; 1.76 | 6.3; 36.2 | 128; 410 | 196; 103 | 80; 80 | 3,948; 1,517 | 42% |

Both builds delivered 87 million changes in `shift-change`, in 2.39 GB with 0.4.0 and 2.09 GB with the new build. No report had a warning.

## Method

The builds ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. Each storm came directly after loading three new servers.
Both builds read the workload files of `08f284b8`. These two commands started together:

```sh
export EPOCHSYNC_JAVA_OPTS=-Xmx20g
taskset -c 0-23 bin/epochsync bench workloads/shift-change.yaml --tls --set seed=1307 --set duration_seconds=20 \
  --scale 0.0625 --server-cores 2 --server-memory-gib 8 --base-port 21000 --report shift-change.json &
taskset -c 24-31 bin/epochsync bench workloads/hot-teams.yaml --tls --set seed=1307 --set duration_seconds=20 \
  --scale 0.02 --server-cores 1 --server-memory-gib 4 --partitions 16 --base-port 23000 --report hot-teams.json &
wait
```

They had separate cores and shared the disk. With both builds, the storm of `hot-teams` ran while `shift-change` was loading, and `hot-teams` had ended before the other storm.
A run took 216 to 242 s with 0.4.0, and 283 to 297 s with the new build. In the first run of 0.4.0, the machine waited 41 s for its host's processors, and at most 3.5 s in the others.
Later commits, which change the queues of priority pages and the connection limit, were not compared.

## Each build has its own generator

The generator of 0.4.0 does not know bundles, so the comparison is of both parts together. The effects of these differences were not separated:

| The new generator | Expected effect |
| --- | --- |
| Waits for the servers' warm-up before loading. The servers of 0.4.0 have none, and compile only what loading and 30 s of live load use. | Part of the gain in p99 and CPU time is compiling that has moved before the storm. |
| Opens connections for 1.25 s of live writes instead of 0.5 s, and also for polls, before the load. | Fewer handshakes in the storm, and lower latencies of live writes and polls. |
| Gives polls their own event loops. | Polls no longer wait behind a storm's downloads in the generator. The old loops lagged by at most 2.2 ms at p99, so this explains little. |
| Runs with JVM options that compile less. | Less CPU time in the generator. |
| Checks bundles, keeps a position in the catch-up queue and leaves a silent node, as the client libraries do. | Part of the product's change. |
| Reads the servers' metrics throughout the storm. | A little more server CPU time. |

Tablets arrive within one second, and the servers have twice the cores for each tablet of the target's run. The ratios at scale 0.125 may therefore differ.
An [earlier, incomplete comparison](storm-with-node-speeds.md) at scale 0.03, whose new generator was saturated, showed no gain in the p99.
