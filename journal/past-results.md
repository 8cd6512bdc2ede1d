# Results of earlier releases

[docs/reference/performance.md](../docs/reference/performance.md) and [docs/reference/performance.md](../docs/reference/performance.md) have the figures of 0.3.0.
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
