# Caches that are full

## Problem

Directly after loading, the reference storm at scale 0.125 with 4 GiB per server took 43 s or more. After a restart on the same data it took 11 to 14 s.
Nearly all earlier storms had followed a restart, because that saves the load, so their caches had never been full. A real node's caches are always full.

Every figure here is one run with zero violations, with a profiler, and with 2 cores per server on a machine that also ran other jobs.

## Indexes

Two of three nodes loaded a patient's ledger for about every second queued write. The loaded images were promoted, and caused full collections.

- A follower that would lead next keeps indexes in spare memory. They were to be dropped when the cache filled, but that code reached copies only through
  the loaded pages of the team's admissions, which are the first to be evicted. It dropped few, so the cache trimmed the history of all indexes, also the leader's.
- Trimming dropped keys by their timestamps. A queued write's key is hours old, and the backlog's keys are minutes old, so one trim made every queued key a possible repeat.
  The generator's compressed time exaggerates that, but a slow clock or a long absence has the same effect.

| Change | Catch-up p99, s | Server CPU, s |
| --- | --- | --- |
| None | 43.2 | 262 |
| The cache evicts followers' indexes before it trims, instead of a check every second | 38.0 | 207 |
| That eviction reaches every copy | 9.6 | 99 |
| With everything below | 9.9 | 112 |

**Wrong guess:** the first suspect was the delay of that check. The third row also had fingerprints, but trimmed nothing.

A trimmed key now leaves a fingerprint of 16 bits, a fifth of its entry. Its gain was not measured alone. A linear search of the fingerprints took 1.9% of a storm's samples, so they are sorted.

## Blocks and states

The warmer built a missing value only while the cache had room. With 14 days of history it filled the cache with whatever came first, then prepared
neither the newest blocks nor the states of the wave, and filtered old blocks that nobody would read. Each team now has a share for its newest values, which displace older ones.

| `steady-state.yaml` at scale 0.0625 with 2 GiB per server | Catch-up p50; p99; maximum, s | p99 of the pull step, s | Server CPU, s |
| --- | --- | --- | --- |
| With the index changes | 9.0; 15.3; 25.3 | 12.5 | 129 |
| Also shares, and sorted fingerprints | 5.4; 11.3; 16.2 | 3.9 | 97 |

## Left

- In the steady state, decided pushes pinned up to 121 MB of images in a grant of 17 MB, and the heaps of 950 MiB had 17 to 34 full collections in a run. The probable cause is the few tablets that were offline for 14 days,
  whose bases precede the stamps of every index. A limit for the loads of all running pushes was not built.
- G1 marks the old generation back to back during a storm, at 45% of the heap, and frees little. It takes about 10% of the samples. A fixed threshold was not tried.
- The compiler takes 10 to 18% of a process's first storm. The rest of the profile is flat.

## Full-size runs before these changes

All had 12 servers with 4 cores, 64 partitions and heaps of 6 GiB. The checked runs had seed 903 and zero violations, and followed a restart on saved data, with the sweep postponed.

| Build | Catch-up p99, s | |
| --- | --- | --- |
| `f8533d50` | 26.5 | p50 15.6 s, maximum 54 s, revoke p99 1.6 s |
| Without moving readers | 36.2 | |
| With an egress window of 4 MiB | 27.3 | Not kept |
| With the compiler and the workers under `SCHED_IDLE` | 26.2 | Maximum 94 s; not kept |
| `32f8448c`, with and without [the first detector of slow nodes](slow-nodes.md) | 47.0; 28.5 | |
| Shortly before `3f65fdaf`, seed 904, directly after loading | About 43 | From one generator's progress; no check ran |
| About `48471ccf`, seed 905, directly after loading | About 35 | The same; its report was lost |

The last row has three changes whose gains were not measured alone: a first pull waits for its store's registration, compaction runs at 2 MiB/s on a saturated machine, and a poll's only page goes ahead
of catch-ups. Of the 48 cores, the tunnel took 10, the hypervisor 5, the compiler 4 to 5, the state threads 10, HTTP 8 and the workers 4. The runs after loading also had G1's marking, compaction and two slower machines.
Whether they trimmed indexes is unknown. The changes above have run on separate machines only [at a quarter of the size](past-results.md).
