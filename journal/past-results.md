# Results of earlier releases

[The manual](../docs/reference/performance.md) has the current figures.
[push-cost.md](push-cost.md#the-storm-against-release-010) has the storm of 0.2.0.

## 0.3.0 against the releases

Each comparison alternated three runs of `8a15ea3` with three of a release, on a virtual machine with 32 AMD EPYC cores and no other job.
Every run that reported had zero violations. A dash is a run that reached its time limit and left no output.

`shift-change.yaml` at scale 0.03, with TLS and 2 cores per server:

| | `8a15ea3` | 0.1.0 |
| --- | --- | --- |
| Catch-up p99, s | 1.54, 1.08, 1.13 | -, 1.06, 1.10 |
| Catch-up maximum, s | 4.0, 3.4, 3.9 | -, 2.6, 2.8 |
| Live write p99, ms | 55, 50, 47 | -, 59, 51 |
| Revoke p99, ms | 47, 35, 11 | -, 17, 33 |
| Server CPU, s | 23.5, 17.7, 21.5 | -, 16.3, 15.1 |
| Bytes on the wire, GB | 1.14 | 1.45 |
| Largest peak disk use, GB | 2.9, 2.3, 2.6 | -, 3.7, 3.7 |

The limit was 160 s, and the first run of `8a15ea3` reached it after printing its report.

The write loads of `peers.yaml`, with `--set storm_tablet_count=4000` to shorten the read rounds:

| Per server CPU-second | `8a15ea3` | 0.2.0 |
| --- | --- | --- |
| Queued writes | 25,400, -, 29,300 | 27,900, 28,500, 32,800 |
| Single writes | 9,560, -, 7,390 | 9,840, 9,380, 9,270 |

The limit was 190 s. In the run that reached it, the virtual cores waited 586 s for the host's, and in the last pair 66 and 84 s.
Three of the four measured rounds of queued writes took 2.8 to 4.0 CPU-seconds at `8a15ea3`, and the other one 12.2 or 14.8.
Rounds of 0.2.0 took 2.9 to 8.8. The expensive round was not profiled.

### `19d20936`

Two rounds of `shift-change.yaml` at scale 0.0625, with TLS, 2 cores and 8 GiB per server, and zero violations. Other jobs shared the machine. They
disturbed the last run most, whose generator lagged by 368 ms, so the third round was canceled.

| | `19d20936` | 0.1.0 | 0.2.0 |
| --- | --- | --- | --- |
| Catch-up p99, s | 5.5, 10.1 | 2.6, 2.9 | 3.2, 3.8 |
| Catch-up maximum, s | 6.3, 15.2 | 6.8, 7.3 | 8.7, 8.7 |
| p99 of the push step, s | 5.3, 8.1 | 2.0, 2.4 | 2.7, 3.3 |
| Live write p99, ms | 101, 228 | 55, 62 | 52, 75 |
| Server CPU, s | 36, 78 | 34, 36 | 45, 47 |

In the first round, the same CPU time gave twice the p99 of 0.1.0. The suspect is [`BulkLimit`](push-admission.md), which stays small for a backlog of under 8 s, so that
resyncs get the CPU before the pushes have ended. One run with a target of 1 s was too disturbed to use.

## The storm of 0.1.0 at scale 0.125

### With a server killed at the peak

`workloads/server-lost.yaml` kills one of the three servers after 3 s. Three runs of `7d5e42a`, shortly before release 0.1.0, on an idle machine had zero violations:

| | Required | Goal | Runs |
| --- | --- | --- | --- |
| Catch-up p99, s | 18 | 9 | 11.9, 12.0, 11.3 |
| Live write p99, ms | | | 705, 110, 136 |
| Revoke p99, ms | | | 416, 113, 605 |
| Purge p99, ms | | | 2,753, 2,126, 301 |

## Memory, disk and restarts of 0.2.0

These are single runs of 0.2.0 with TLS and 3 replicas, at scale 0.125 unless a row gives its own size. The rows on heaps ran on machines with 8 cores.

| | Required | Measured |
| --- | --- | --- |
| Resident memory in the storm, with a heap of 3 GiB | 4 GiB | 3.76 GiB, with no full collection |
| The same for `steady-state.yaml` | 4 GiB | **Stopped** after 57 of 153 million writes and up to 81 full collections |
| Patients with heaps of 1 GiB | 6 million | 6 million with one small record each: imported in 173 s, then 50,000 writes and 32 checked pulls, in 1.6 GiB |
| `kill -9` until the node is ready, on 2 cores under live writes | 15 s | 8.5 s |
| Disk of a server after the storm | 6 GB | **6.6 GB** |
| Slowest unrelated write in [`epochsync extreme`](../docs/reference/benchmark.md#extreme-shapes) | 250 ms | At most 188 ms in 16 shapes. **`patient_teams` 1,015, `held_count` 539, `held_bytes` 367 and `patient_bytes` 276 ms** |

## Other workloads on 0.1.0

These are single checked runs of release 0.1.0 at the same scale and on the same number of cores, with zero violations.
The servers were started separately (`--urls`), and the generator had 6 cores. The first `full-resync` had timing probes.

| Workload | GB | Catch-up p50, s | p99, s | Live write p99, ms | Revoke, purge p99, ms |
| --- | --- | --- | --- | --- | --- |
| `visit-bursts` | 7.6 | 3.3 | 6.7 | 65 | 119, 85 |
| `large-payloads` | 6.7 | 5.2 | 8.5 | 75 | 82, 113 |
| `concentrated-storm` | 11.2 | 5.8 | **12.2** | 92 | 137, 188 |
| `hot-teams` | 15.3 | 8.0 | **14.5** | **123** | 189, 283 |
| `field-links` | 6.4 | 5.4 | **17.9** | 71 | 128, 228 |
| `full-resync` | 72.5 | 43.3 | 79.2 | 55 | 90, 128 |
| The same, second run | 72.5 | 38.1 | 79.6 | 52 | 96, 110 |
| The same, third run | 72.6 | 49.2 | 84.7 | 60 | 117, 172 |
| `overload` (3x) | 22.5 | 26.5 | 38.7 | 8,065 | 738, 655 |

The bold figures miss the reference storm's requirement. `concentrated-storm` and `hot-teams` send 1.8 and 2.4 times its bytes. `field-links` is mostly limited
by its 5 Mbit/s links: a tenth of the load on the same servers still takes 13.7 s.

Under 3x overload, no server ran out of memory, and queued writes were accepted at 70,100/s, 12% below that release's rate on an idle machine. The generator's own lag, 1.0 s at p99, is part of that
run's catch-up times.

## Profile of 0.1.0

In a profile of the storm on release 0.1.0, the state thread has 31% of the samples, the I/O thread 27%, the workers 15%, the JIT compiler 12% and the
collector 5%. What the roofline leaves out is mostly the fixed cost of small commands: live writes, and the forwards and mirror deliveries of
shared patients.

## Peers of 0.1.0

The median and range of three runs of release 0.1.0. The servers had 6 cores and the generator 26, on an otherwise idle virtual AMD EPYC
machine. The peers are PostgreSQL 18.6 and nginx 1.22.1. Each ratio uses the peer's best variant in that run.

| Per server CPU-second | epochsync | Peer | Ratio | Required | Goal |
| --- | --- | --- | --- | --- | --- |
| Changes just after a wave; PostgreSQL | 7.9 million (7.6-8.8) | 0.88 million (0.83-0.92) | 8.9x (8.3-10.7) | 10x: **missed** | 20x |
| Bytes from a warm cache; nginx | 794 MB (764-934) | 759 MB (704-786) | 1.13x (1.01-1.19) | 0.6x: met | 0.9x: met |
| Single-write pushes; PostgreSQL inserts | 8,330 (7,160-9,390) | 4,520 (4,370-4,750) | 1.9x (1.5-2.1) | 2x: **missed** | 4x |
| Writes in pushes of about 100 | 31,400 (31,100-31,800) | | | 30,000: met | 60,000 |

epochsync runs with TLS, tokens and 3 fsynced replicas, whose CPU time all counts. Each run checked 1.18 billion
delivered changes and found no violation. PostgreSQL has no TLS, replica or application server, and nginx checks no
access. [The journal](peers.md) has the profiles of the misses.

## Interfaces of 0.1.0

`InterfaceBenchmark` on 5 cores of a busy machine. [The figures of 0.3.0](../docs/reference/performance.md) are from `c3de6833` on 3 cores, so the two are not comparable.

| Milliseconds: median (worst) | `small` | `team` | `many-patients` | `large-patient` |
| --- | --- | --- | --- | --- |
| `admin import` | 2,686 (3,700) | 4,459 (6,749) | 4,707 (4,952) | 3,055 (3,134) |
| First sync, JSON | 24 (24) | 742 (1,088) | 1,063 (1,138) | 230 (245) |
| First sync, Java client | 37 (61) | 660 (711) | 650 (738) | 109 (143) |
| Pushing the changes as JSON, 1,000 at a time | 9 (11) | 1,764 (2,040) | 510 (707) | 476 (663) |
| Pulling the changes, JSON | 6 (6) | 404 (570) | 139 (152) | 124 (340) |
| Pulling the changes, Java client | 16 (18) | 321 (327) | 275 (298) | 61 (224) |
| Uploading queued writes, Java client | 25 (30) | 197 (217) | 255 (293) | 153 (209) |
| `admin batch`, reassigning every patient | 2,106 (2,439) | 4,620 (4,687) | 10,096 (11,016) | 2,830 (3,216) |
| Pulling the gained patients, JSON | 10 (12) | 739 (772) | 1,490 (1,652) | 162 (175) |
| Removing and erasing the lost patients, Java client | 21 (34) | 467 (560) | 560 (631) | 77 (111) |

## Peers and extreme shapes of `8a15ea3`

On a busy machine, it had 10.1 million changes after a wave (7.4 times PostgreSQL), 7,410 single writes (1.2 times) and 17,900 queued writes per CPU-second.
Its slowest unrelated writes took 1,126 ms in `held_count` and 1,044 ms in `patient_teams`.

## Separate machines, release 0.3.0

Each column is one run with zero violations. A quarter has 3 servers, 16 partitions and 5 generators, so each server has the same data and load.
Its storm directly follows the loading.

| | Target | Full size, `f8533d50`, after a restart | Quarter, `19d20936` | Quarter, `784facdc` |
| --- | --- | --- | --- | --- |
| Catch-up p50, s | | 15.6 | 11.1 | 11.0 |
| Catch-up p99, s | 25 | **26.5** | 20.6 | 17.5 |
| Catch-up maximum, s | 40 | **54** | **48** | 32 |
| p99 of the push step; the pull step, s | | | 9.3; 11.5 | 10.5; 7.9 |
| Live write p99, ms | 500 | | 337 | 248 |
| Revoke p99, ms | 750 | **1,600** | **934** | 658 |
| Purge p99, ms | 750 | | **1,471** | 710 |
| Server CPU until the last tablet is current, s | | | 300 | 221 |

In the first quarter, the hypervisor took 1 to 1.8 cores of one server.
The full size has no checked run on a later commit, nor one directly after loading. [Two unchecked ones](full-caches.md#full-size-runs-before-these-changes) took about 35 and 43 s.
One slow server [can set the tail](team-order.md): readers move away from it, but its pushes do not.
First and expired syncs yield to ordinary catch-ups, and set the maximum.

| Failure, one run each | Target | Measured |
| --- | --- | --- |
| Full size, [one machine cut off](silent-failures.md#runs) at the peak: catch-up p99; revoke p99, s | 35; 5 | **44.8; 6.7** |
| Quarter, rolling restart under the live load: duration, s | | 62 |
| The same: live write p99 in the worst 5 s, ms | | 9,822 |
| Quarter, `kill -9` under the live load until the node logs that it is ready; until a probe sees that, s | 15 | **18; 27** |

The rolling restart misses its write p99 of 150 ms by far. While the last of three servers restarts, two cold processes lead all partitions.

### Method

The servers have 64 partitions, default settings and `-Xms6g -Xmx6g -XX:+AlwaysPreTouch`. The [benchmark](../docs/reference/benchmark.md) runs on 20 other
machines with `--set duration_seconds=60`. It loads the data in about 12 minutes. The full-size storm (seed 903) starts a few minutes after the servers have restarted on a
saved copy. Its build postpones the automatic sweep, for which the disks have no room beside that copy. The quarters are unchanged builds, with seeds 906 and 907.

Each machine has 4 AMD EPYC virtual cores and 16 GiB. Traffic passes through a user-space tunnel that uses the
machine's own cores, and speeds can differ by a factor of two between machines. In a storm, the server process gets
about 2.2 of 4 cores; the tunnel, the kernel and the hypervisor take about 1.5. The generators' event loops lag by
under 30 ms at p99, which the catch-up times include.

On 12 machines of this type, nginx 1.22 sends 5.9 GB/s of static 1 MiB files over TLS 1.3 (wrk, 10 s, one receiver per server).

## One machine, release 0.3.0

5,000 tablets push 551,000 queued writes and receive 177 million changes (4.8 GB), under 3,125 live writes/s.

```sh
bin/epochsync bench workloads/shift-change.yaml --scale 0.125 --tls --server-cores 2 \
  --server-memory-gib 4 --set duration_seconds=20
```

The table is one run of `8bcf7ef6` with zero violations, with a profiler, on a machine that was busy with other jobs. The generator had 6 cores.

| | Required | Goal | Measured |
| --- | --- | --- | --- |
| Catch-up p99, s | 10 | 5 | 9.9 |
| Catch-up p50 and maximum, s | | | 5.6, 19.4 |
| Live write p99, ms | 100 | 25 | **148** |
| Revoke p99, ms | 1,000 | 300 | 246 |
| Purge p99, ms | 1,000 | 300 | 265 |
| Reassignment p99, ms | | | 471 |
| Queued writes/s | | | 55,000 |
| Server CPU until the last tablet is current, s | | | 112 |
| Peak resident memory of a server, GiB | 4 | | 3.93 |
| Disk of a server after the run, GB | 6 | 4 | **7.0** |

First and expired syncs yield to ordinary catch-ups, so they set the maximum. A storm has only about ten revokes and ten purges, so their
p99 is their maximum.

## Every run behind the figures of `c9bbec8d`

The manual keeps only medians. These are the ranges, the builds and the methods in full.

### Separate machines

`shift-change.yaml` at scale 1 runs on 12 servers with 4 cores each, with TLS and three replicas. In its storm, 40,000 tablets push
4.3 million queued writes and receive 1.4 billion changes in 34 GB, under 25,000 live writes/s. **On these machines, the storm
misses its targets.** Each figure on this page is from one run with zero violations, and bold ones miss their target.

#### Results

| | Target | Directly after loading | After a restart and the warm-up |
| --- | --- | --- | --- |
| Catch-up p50, s | | 10.3 | 8.9 |
| Catch-up p99, s | 15 | **21.5** | **17.8** |
| Catch-up maximum, s | 22 | **27.4** | 21.4 |
| Poll of an online tablet, p99, s | 1 | **1.3** | **1.4** |
| Live write p99, ms | 300 | **534** | **475** |
| Revoke p99, ms | 750 | **1,187** | **920** |
| Server CPU until the p99, s | 390 | **498** | **442** |

After loading, the largest server had 11.8 GiB of resident memory and 16.4 GB of disk. Without any logic, these servers sent 4.85 GB/s together, so the storm's limit is 6.9 s.
Servers that lose cores to their hypervisor set the tail. The journal shows where the time goes, and names each run's build.

#### Failures

| Fault | Catch-up p99; maximum, s | Target, s | Live write p99 in the worst 5 s, s | Target, s |
| --- | --- | --- | --- | --- |
| One server confined to one core from 0 s | 21.3; 25.5 | 23; 38 | 0.9 | 5 |
| One server cut off at 3 s | **32.3; 37.3** | 20; 30 | **7.1** | 5 |
| A zone of four cut off at 2 s | **36.6; 47.5** | 30; 45 | 3.8 | 5 |
| A rolling restart under the live load | | | **5.1** | 0.5 |

With the zone lost, the revoke p99 was 3.7 s. In the rolling restart, nine of the twelve servers met the target.

#### More servers, and more tablets

| Run | Catch-up p99; maximum, s | Target p99, s | p99 of live write; poll; revoke, s |
| --- | --- | --- | --- |
| The same storm on 120 servers with one core, 240 partitions and heaps of 1.5 GiB | 28.7; 36.0 | 30 | 2.6; 1.9; 2.1 |
| `fleet-reconnect.yaml` at scale 0.25 on three servers: 70,000 tablets within a minute | **141**; 196 | 60 | 0.35; 0.98; 0.82 |

Before their storm, the 120 servers had a live write p99 of 0.15 to 0.32 s in each 5 s. The fleet's servers were busy throughout, so a shorter time needs more cores.

#### Method

The 12 servers have 64 partitions, `-Xms6g -Xmx6g -XX:+AlwaysPreTouch`, and default settings except for a postponed sweep. The benchmark runs on 20 other
machines with `--set seed=953 --set duration_seconds=40`, or longer for faults. It loads the data in 12 minutes. The runs with faults and the fleet follow a restart and the warm-up.

Each machine has 4 virtual cores and 16 GiB. Traffic passes through a user-space tunnel that uses the
machine's own cores, and speeds can differ by a factor of two between machines. In a storm, the server process gets
about 2 of 4 cores; the tunnel, the kernel and the hypervisor take about 1.5. The generators' event loops lag by
up to 0.3 s at p99, which the catch-up times include.

#### Not measured on this release

The fleet at full size, a slow disk or a sweep at full size, clusters above 120 servers, 512 partitions, `all-following.yaml` and growing a cluster.

### One machine

The main figure is the p99 catch-up time of the shift-change storm, with TLS, 3 replicas, real fsync, every change
delivered and every answer checked. This page has the runs on one virtual machine with 32 AMD EPYC cores. Bold figures miss their requirement.
scaling.md has the runs on many machines, peers.md the comparison with PostgreSQL and nginx, and
interfaces.md the other interfaces. The other workloads and large patient counts were last measured on
earlier releases.

#### The storm on one machine

1,200 tablets reconnect under 750 live writes/s.

```sh
bin/epochsync bench workloads/shift-change.yaml --scale 0.03 --tls --partitions 16 --server-cores 2 \
  --server-memory-gib 8 --set duration_seconds=20 --set seed=1201
```

The table has three runs of `fcaab437` with zero violations. Three smaller storms used the other cores, the host's speed varied, and the generator was over 80% busy.

| | Runs | Median |
| --- | --- | --- |
| Catch-up p99, s | 0.96, 1.95, 1.65 | 1.65 |
| Catch-up maximum, s | 1.30, 2.46, 2.12 | 2.12 |
| Poll p99, ms | 129, 379, 130 | 130 |
| Live write p99, ms | 53, 81, 72 | 72 |
| Server CPU until the last tablet is current, s | 7.8, 13.2, 11.7 | 11.7 |
| Peak resident memory of a server, MiB | 7,579, 7,610, 7,558 | 7,579 |
| Peak disk of a server, MiB | 2,326, 2,343, 2,137 | 2,326 |

These times need the nodes' warm-up and idle cores before the storm. A storm directly after a restart takes many times as long.

#### Extreme shapes

In one run of `epochsync extreme` with `6ffa1fd2` on an idle machine, all 26 shapes gave right answers, and memory stayed within its bounds.
An unrelated write may take 250 ms.

| Shape | Slowest unrelated write, ms |
| --- | --- |
| `held_count` | **299** |
| `purge_records` | **272** |
| `held_bytes` | **264** |
| `readers`, `active_teams` | 218, 213 |
| The other 21 | At most 193 |

#### Steady state

`steady-state.yaml` has 14 days of history. At scale 0.0625 with 2 GiB and 2 cores per server, one run of `8bcf7ef6` had a catch-up p99 of 11.3 s, a live
write p99 of 805 ms and zero violations. Heaps that small have repeated full collections.

#### Roofline

Each row multiplies the storm's volume by a cost measured in isolation on this type of machine, both with release 0.1.0.

| Work | Volume | Unit cost | CPU, s |
| --- | --- | --- | --- |
| TLS egress on loopback | 6.4 GB | 711 MB per CPU-second (nginx) | 9.0 |
| Filtering and compressing blocks after the wave | up to 30 million changes | 390 ns | 11.7 |
| Applying queued writes | 551,000 on 3 replicas | 2.1 µs | 3.5 |
| TLS handshakes | 5,500 | 0.36 ms | 2.0 |
| Syncs of the log | 900 a second, for 5 s | 0.09 ms | 0.4 |
| **Total** | | | **26.6** |

On 6 cores that is 4.4 s, or 2.1 s if the blocks are filtered before the storm and followers apply after it. It leaves out the fixed
cost of small commands: live writes, and the forwards and mirror deliveries of shared patients.

### Peers

`bin/compare-peers` measures the three systems in turn, on the same data and cores, per server CPU-second.

#### Results

One run of `b7be6329`. The servers had 6 cores together and 3 GiB each, and the generator 6 cores, on a virtual AMD EPYC
machine whose other cores were busy. The peers are PostgreSQL 18.6 and nginx 1.22.1. Each ratio uses the peer's best variant.

| Per server CPU-second | epochsync | Peer | Ratio | Required | Goal |
| --- | --- | --- | --- | --- | --- |
| Changes just after a wave; PostgreSQL | 13.7 million | 1.56 million | 8.8x | 20x: **missed** | 30x |
| Bytes from a warm cache; nginx | 1,050 MB | 1,369 MB | 0.77x | 0.6x: met | 0.9x |
| Single-write pushes; PostgreSQL inserts | 13,600 | 15,000 | 0.9x | 3x: **missed** | 5x |
| Writes in pushes of about 100 | 32,200 | | | 58,000: **missed** | 116,000 |

epochsync runs with TLS, tokens and 3 fsynced replicas, whose CPU time all counts. The run checked 1.18 billion
delivered changes and found no violation. PostgreSQL has no TLS, replica or application server, and nginx checks no access.

The write figures depend on how many checkpoints fall into the four measured rounds. Those of the queued writes took 3.3, 6.4, 4.4 and 5.8 CPU-seconds. The peers' figures vary up to threefold between machines.

The journal has longer runs of the write loads alone and the figures of earlier releases.

#### Run it

It needs Linux, at least 7 cores and about 32 GiB of memory, and takes about 6 minutes.

```sh
apt-get install nginx wrk openssl
micromamba create -y -p /opt/postgresql -c conda-forge postgresql
PATH=/opt/postgresql/bin:$PATH:/usr/sbin bin/compare-peers
```

`CORES_PER_SERVER` (default 2) sets each node's cores, and `BASE_PORT` (default 11000) the first of 202 loopback ports.
Arguments such as `--scale` and `--set` go to `epochsync bench`. The peers' settings and queries are in
`bench/peers`.

#### Method

peers.yaml has 20 teams of the reference workload. Each has about 43,000 changes and 20
tablets that read all of them. All systems use persistent connections. CPU time is the user and system time of all
server processes. epochsync runs 8 rounds of each load, of which the first 4 warm up the JVM, as do 30 more catch-ups. A peer runs each load
twice, and the second run counts.

| Load | epochsync | Peer |
| --- | --- | --- |
| After a wave | 10 patients per team are reassigned at once, and then all 400 tablets catch up. The time includes the reassignments, all filtering of blocks and the states of gained patients. | One query per tablet and team, on 16 connections. The table is cached, sorted by team and holds JSON. One variant joins the assignments, and one probes a hash table. Reassignments are not counted. |
| Warm cache | The same catch-up again. TLS overhead counts as bytes, about 0.2%. | One recorded response per team as a static file, over TLS 1.3 on 400 connections. |
| Single writes | 80,000 pushes per round, 1,024 at a time. | One row of the mean size per transaction, on 64 or 256 connections. |
| Queued writes | 160,000 writes per round, 400 pushes at a time. | |

Only applied writes count. Except with a warm cache, a round ends when the servers have been idle for a second, so
background filtering, checkpoints and compactions count too.

The first figure is lower if a block has fewer readers,
or if a wave is slow enough for a block to be filtered several times. Both apply to `shift-change.yaml`.

### Interfaces

performance.md covers the storm. This page gives the time of single calls on an otherwise idle cluster.

#### Results

| Input | `small` | `team` | `many-patients` | `large-patient` |
| --- | --- | --- | --- | --- |
| Patients | 10 | 1,500 | 30,000 | 1 |
| Records, each about 800 bytes of JSON | 300 | 45,000 | 30,000 | 9,000 |
| Changes | 100 | 100,000 | 30,000 | 30,000 |
| Queued writes | 100 | 5,000 | 5,000 | 5,000 |

| Milliseconds: median (worst) | `small` | `team` | `many-patients` | `large-patient` |
| --- | --- | --- | --- | --- |
| `admin import` | 1,850 (1,966) | 3,600 (4,065) | 4,400 (5,148) | 2,434 (2,531) |
| First sync, JSON | 14 (25) | 667 (773) | 1,187 (1,376) | 123 (124) |
| First sync, Java client | 35 (40) | 553 (634) | 649 (736) | 124 (131) |
| Pushing the changes as JSON, 1,000 at a time | 10 (13) | 2,790 (3,255) | 714 (894) | 1,221 (1,440) |
| Pulling the changes, JSON | 6 (15) | 632 (892) | 217 (237) | 173 (228) |
| Pulling the changes, Java client | 16 (23) | 264 (311) | 274 (313) | 99 (103) |
| Uploading queued writes, Java client | 34 (46) | 383 (527) | 431 (600) | 539 (625) |
| `admin batch`, reassigning every patient | 1,381 (1,760) | 1,950 (2,424) | 8,837 (10,362) | 2,346 (2,487) |
| Pulling the gained patients, JSON | 12 (14) | 1,193 (1,532) | 1,703 (3,055) | 218 (300) |
| Removing and erasing the lost patients, Java client | 22 (23) | 341 (488) | 777 (871) | 148 (160) |

- An `admin` command spends 1 to 2 s starting its JVM. For many calls, use one `admin batch` or the HTTP API.
- A reassignment copies the patient's records, so its time grows with their size.
- The Java client's times include storing to SQLite. java-client.md has that part alone.

#### Method

Three nodes with TLS, three fsynced replicas, 64 partitions and 2 GiB of heap each share 3 cores with the callers, over
loopback. The machine is a shared AMD EPYC virtual machine with ext4, whose other cores and disk were in use. The times are
of three rounds after one on cold JVMs, each with new teams. Every downloaded patient is compared with a model. The JSON
pull of each step comes first, so it meets cold caches and the Java client may not. JSON times exclude parsing.

```sh
./mvnw -q package -DskipTests -pl cli -am
java -Xmx3g -cp 'cli/target/test-classes:client/target/test-classes:cli/target/lib/*' io.epochsync.cli.InterfaceBenchmark
```

It needs Java 25 and takes five minutes. Optional arguments are the directory for the data and the names of inputs.

### Optional features

`bin/bench-features` runs one storm without an optional feature, with priority patients, with write rules, or beside uploads of photos. It needs `jq` and Node.js, and its header lists its settings.

```sh
for variant in baseline priority rules uploads; do
  bin/bench-features "/var/tmp/$variant" "$variant" workloads/shift-change.yaml --scale 0.125 --server-cores 4 --set duration_seconds=20
done
```

These are the median and range of three seeds at scale 0.02, with one core and 4 GiB for each server, 16 partitions and 32 uploads. The four variants ran at the same time on 8 cores each, without a violation.

| Variant | Catch-up p50, s | p99, s | Server CPU, s |
| --- | --- | --- | --- |
| `baseline` | 0.53 (0.53 to 0.59) | 1.40 (0.91 to 1.67) | 5.4 (5.0 to 6.1) |
| `priority` | 1.55 (1.24 to 1.67) | 2.57 (2.26 to 2.73) | 8.3 (7.8 to 9.4) |
| `rules` | 0.56 (0.54 to 0.59) | 1.22 (1.08 to 1.39) | 5.5 (5.2 to 6.0) |
| `uploads` | 0.61 (0.55 to 0.69) | 1.45 (1.08 to 1.64) | 5.8 (5.1 to 5.9) |

### Backups

These runs of `bin/bench-backup` had 11 million records, three nodes of 2 cores, and a local target.
Each of six rounds ran a storm without a backup, one while archiving and one during a snapshot, at the same time on one machine with 32 cores.
The journal has every run. Bold figures miss their requirement.

| | Required | Median | Range |
| --- | --- | --- | --- |
| Snapshot that starts with a storm, s | 300 | 78 | 69 to 97 |
| Restore of 4.3 GB, s | 300 | 93 | One run |
| Median lag under 3,125 writes/s, s | 5 | 0.4 | 0.3 to 0.6 |
| Maximum lag with a storm, s | 5 | 2.4 | 1.7 to 3.3 |
| Increase of the storm's p99 while archiving | 10% | **10.3%** | 6% to **20%** |
| Increase of the storm's p99 during a snapshot | 10% | 4.5% | -5% to **11%** |

### A sweep

A sweep rewrites the files of the partitions of the purged patients' directories and teams, one partition at a time, and needs free
disk space for one. A large batch affects every partition. In one run of `purge-batches.yaml` at scale 0.0625, a single node with 16 partitions
wrote 4.0 GB for a store of 3.1 GB, live writes included. It took 145 s from the first purge until the last was `erased`, on 6 cores that other load shared.

In a cluster, the slowest node sets the time, and one with saturated cores can take far longer. This command measures
three nodes on one machine:

```sh
bin/epochsync bench workloads/purge-batches.yaml --scale 0.125 --tls --server-cores 2
```

### Java client

Decoding pages and applying them to SQLite, with an fsync for each transaction, for a team of 1,500 patients and 45,000 records.
The times are the median and the worst of three runs on a warm JVM, on 2 cores of a shared AMD EPYC virtual machine with
ext4. Network time is not included; interfaces.md includes it. Pages of 100 changes stay below the
target of 100,000 changes/s.

| Input | Median | Worst | Median rate |
| --- | --- | --- | --- |
| First sync | 267 ms | 329 ms | 169,000 records/s |
| One page of 1 change | 0.4 ms | 0.8 ms | 2,270 pages/s |
| One page of 100 changes | 1.2 ms | 6.6 ms | 82,000 changes/s |
| 20,000 changes in pages of 100 | 215 ms | 258 ms | 93,000 changes/s |
| 1,000 changes | 5.9 ms | 7.4 ms | 169,000 changes/s |
| 30,000 changes | 58 ms | 94 ms | 517,000 changes/s |
| 30,000 changes, a removal and its erasure | 70 ms | 86 ms | 427,000 changes/s |
| 500,000 changes in pages of 2,000 | 3.7 s | 3.8 s | 136,000 changes/s |
| 1,000,000 changes in pages of 30,000 | 3.4 s | 3.9 s | 294,000 changes/s |
| A removal and its erasure, after all those changes | 41 ms | 55 ms | |
| One local edit, which reads its patient | 1.1 ms | 1.1 ms | 920 edits/s |

```sh
./mvnw -q package -DskipTests -pl cli -am
java -Xmx2g -cp 'client/target/test-classes:cli/target/lib/*' io.epochsync.client.ApplyBenchmark
```

### TypeScript client

`npm run benchmark` records a real cluster's responses for one team of 1,500 patients and 45,000 records, and replays
them from memory into a store on disk. The figures are milliseconds, as the median and range of three runs, on 3 cores
of a heavily loaded AMD EPYC machine.

| Operation | Node.js 20, SQLite | Chromium 156, IndexedDB |
| --- | --- | --- |
| First sync | 318 (252 to 380) | 729 (627 to 739) |
| Backlog of 1 change | 6 (4 to 13) | 10 (6 to 17) |
| Backlog of 1,000 changes | 14 (10 to 22) | 124 (96 to 149) |
| Backlog of 30,000 changes | 102 (87 to 141) | 435 (294 to 589) |
| Backlog of 500,000 changes | 1,883 (1,867 to 2,031), or 266,000/s | 3,162 (3,058 to 3,589), or 158,000/s |
| A page with a removal | 783 (536 to 1,023) | 10 (10 to 35) |
| Open the store | 5 (5 to 8) | 60 (51 to 84) |
| Read 100 patients of 960 fields | 80 (75 to 118) | 372 (335 to 622) |
| Queue 100 writes | 260 (179 to 410) | 447 (399 to 966) |

A page with removals makes the SQLite store rewrite its file, which takes 10 to 25 ms for each
megabyte of the file. That and large pages run in short tasks.

### Priority patients

`npm run benchmark:slow-link -- --measures priority` times both clients from the call of `sync` until 8 random patients are current, and then compares them with the server.
A patient has 30 records of about 740 bytes. In 72 hours it gets 78 changes on average, and 6% of the team leave and arrive.

The link is a proxy with 1 Mbit/s and a round trip of 150 ms. It charges the round trips of TCP and TLS, and loses no packet. Each Java run has a new JVM.
The figures are the median and the worst of three runs with `--seed 2`. The client and three nodes shared 3 cores of a heavily loaded AMD EPYC machine.

| Patients | Sync | Java | Node.js |
| --- | --- | --- | --- |
| 1,500 | First | 1.5 (1.5) s | 1.7 (1.7) s |
| 1,500 | After 72 hours | 1.5 (1.5) s | 1.7 (1.8) s |
| 6,000 | First | 2.0 (2.1) s | 1.7 (1.8) s |
| 6,000 | After 72 hours | 1.8 (1.9) s | 1.8 (1.9) s |

Chromium takes 1.7 to 2.1 s. About 80 kB arrive in that time. `--without-priority` times the same patients without the list. The servers build most of these states for a single reader, in about 0.3 ms of CPU time each.
In a small storm on a fast link, after the servers' warm-up, 8 for each tablet raised the catch-up p99 by 83% and the servers' CPU time by 53%, so set the list only where the link is the limit.

### Queries

`npm run benchmark:slow-link -- --measures queries` indexes all 30 records of each patient, starts each client anew on a store that has had a catch-up of 72 hours, and checks every result.
The figures are milliseconds on a heavily loaded AMD EPYC machine: the median and the worst of three runs for 1,500 patients, and one run for 6,000. With its cores overloaded about threefold, the first query took up to 110 ms in TypeScript.

| Patients | Query | Java | Node.js | Chromium |
| --- | --- | --- | --- | --- |
| 1,500 | The visits of 8 named patients, directly after a start | 184 (212) | 30 (30) | 36 (80) |
| 1,500 | The first of the whole team, which builds the indexes | 1,273 (1,435) | 605 (787) | 1,327 (1,407) |
| 1,500 | A clinician's day or a name, slowest of 40 | 3.8 (5.3) | 1.1 (1.8) | 0.6 (3.9) |
| 6,000 | 8 named patients | 141 | 19 | 30 |
| 6,000 | The first of the whole team | 5,217 | 4,841 | 9,824 |
| 6,000 | A day or a name | 0.8 | 1.0 | 0.6 |

`--measures stall` finds the longest stall of the TypeScript event loop while a watch rebuilds the indexes during that catch-up. On an otherwise idle machine, it was 23 to 52 ms in 23 runs
of both sizes and platforms. With SQLite, the longest is usually one `fsync`, so a busy disk or overloaded cores raise it to 220 ms.
`--measures watch` shows that a watch adds no CPU time to the Java client's catch-up, because it indexes nothing while large pages follow each other within 50 ms.

### Encrypted stores

`npm run benchmark:slow-link -- --measures encryption --seed 3` alternates plain and encrypted first syncs over loopback, each in a new process or isolate. A slower link hides more of the cost.
The figures are seconds, as the median and range of three runs. Each platform had 10 AMD EPYC cores with its cluster, and all shared one disk.

| Patients | Store | Java | Node.js | Chromium |
| --- | --- | --- | --- | --- |
| 1,500 | Plain | 1.05 (0.99 to 1.07) | 0.87 (0.85 to 0.94) | 0.99 (0.84 to 1.08) |
| 1,500 | Encrypted | 1.25 (1.22 to 1.31) | 0.96 (0.92 to 0.98) | 1.08 (0.92 to 1.22) |
| 6,000 | Plain | 2.66 (2.52 to 2.69) | 3.27 (2.28 to 3.54) | 3.82 (3.79 to 5.26) |
| 6,000 | Encrypted | 2.79 (2.76 to 2.99) | 3.48 (2.65 to 4.17) | 5.46 (4.78 to 5.91) |

Hermes has no Web Crypto, and encrypts in JavaScript at about 3 MB/s on that machine. If the application installs a native `crypto.subtle` before it opens the store, the client uses that, with the same format.

### Attachments

One node with TLS and a heap of 512 MiB, on loopback, with 24 connections. It shared 24 AMD EPYC cores and one disk with the client and the store.
Each run has four rounds of 537 MB, and the ranges leave out the first, in which the JVM compiles. Every chunk was checked.

| Store | Uploads, MB/s | Downloads, MB/s |
| --- | --- | --- |
| A directory, one run | 377 to 413 | 700 to 854 |
| MinIO, two runs | 227 to 247; 196 to 198 | 429 to 483; 393 to 433 |

```sh
./mvnw -q package -DskipTests -pl cli -am
assertj=$(find ~/.m2 -name 'assertj-core-*.jar' | head -n 1)
java -cp "cli/target/test-classes:core/target/test-classes:cli/target/lib/*:$assertj" io.epochsync.cli.recovery.AttachmentBenchmark NEW_DIRECTORY [minio]
```

`npm run benchmark:attachments` times the TypeScript client on SQLite. On a link of 1 Mbit/s with a round trip of 150 ms, which takes its connections in turn, a photo of 3 MB took 28 s,
and each of 14 notes during that upload took 0.18 to 0.20 s. In a small storm, uploads changed the p99 by less than its variation between runs.

### Faults on separate machines

**209 faults gave 0 violations** with `dc226fe1`, on three clusters of separate machines with TLS and two shards. In 10 minutes, they had 51 power losses, 42 partitions,
22 kills and 94 pauses. An event counts once for each cluster that it hits. Power was lost 3 times during a migration, 6 times during a checkpoint and 7 times during an erasure.

| Cluster | Load | Checked | Erased purges; their values in the nodes' files |
| --- | --- | --- | --- |
| 3 replicas | A history with both clients | 18,153 applied writes | 214; 0 |
| 5 replicas | The same | 44,080 applied writes | 502; 0 |
| 3 replicas, upgraded from 0.2.0 | A storm of 5,000 tablets | 795 million changes | 440; 0 |

The storm counted 3,368 moved readers, 8,098 delayed bulk writes, 970 delayed pages and 465 postponed checkpoints.

The gaps between acknowledgements under each kind of fault were last measured on
release 0.1.0.

### The model of the restart guard

`consensus/src/test/spin` has a [Spin](https://spinroot.com) model of one group with elections, replication, the guard,
empty and old disks, corrupt replicas, and lost nodes that keep running. It checks that no committed entry is lost, that equal log
positions hold equal entries, and that a replica serves only once it has everything committed before its start. If a
majority of the disks is gone, it requires this for entries that were committed in their own term and are on a remaining disk.

```sh
consensus/src/test/spin/check                         # CI: 6 small searches and 4 broken variants
consensus/src/test/spin/check 5 2 2 1 1 0             # one row of the table
consensus/src/test/spin/check 5 1 1 2 2 0 ONE_ROUND   # a broken variant, which must be refuted
DAMAGE=1 consensus/src/test/spin/check 3 2 2 2 1 0    # a corrupt replica instead of an old disk
```

These searches were exhaustive and found no error. The largest took 15 minutes on one vCPU, with Spin 6.5.2.

| Replicas | Terms | New entries | Restarts | Of those, with an old disk | Lost nodes | States |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 3 | 2 | 2 | 1 | 0 | 7,885,430 |
| 3 | 3 | 3 | 1 | 1 | 1 | 23,320,792 |
| 3 | 2 | 2 | 2 | 1 | 1 | 8,699,880 |
| 5 | 2 | 2 | 1 | 1 | 0 | 7,161,602 |
| 5 | 1 | 1 | 2 | 2 | 0 | 1,039,754 |
| 5 | 1 | 1 | 2 | 1 | 1 | 24,662,187 |
| 5 | 2 | 1 | 1 | 1 | 1 | 29,939,798 |
| 5 | 2 | 1 | 1 | 1 | 2 | 35,469,754 |

The model is separate from the Java code. It omits membership changes, snapshots and liveness, which only tests cover.
