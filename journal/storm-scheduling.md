# Scheduling the storm

## Problem

After [the first tuning](storm.md), `c7e3a97` had a catch-up p99 of 19.1 s and a live write p99 of 2.4 s on an idle machine, with a
profiler on one node. The targets are 10 s and 100 ms. In 5 s, the state thread ran for 2.5 s and waited 2.1 s for a core.

A pointer chase explained why every profile is flat. A load takes 11 to 23 ns within 1 MB, 170 to 190 ns within 4 MB and about 370 ns
within 1 GB. These virtual cores have no usable L3 cache, so each switch of threads leaves code and data cold.

## Method

A *full* run is the reference storm at scale 0.125 and takes 8 minutes. A *short* run has the same tablets and writes, a sixth of the
records and an eighth of the backlog, and takes 3. Two ran at a time, each on 6 server and 6 generator cores. Most stopped when 99% of
the tablets were current, **without the checker**. The machine's speed drifts: three runs of one build and window took 11.1 to 12.2 s, and
other jobs cost up to 25% more. Only large differences below are evidence. [docs/reference/performance.md](../docs/reference/performance.md) has the checked,
alternated figures.

Restoring saved data was tried first and abandoned. A restarted node has a cold JIT and rebuilds its indexes for minutes. Storms that began
80 s after a restart took 29 and 38 s.

## Steps

| Step | Run | Window, KiB | Catch-up, s | Live write p50, p99, ms |
| --- | --- | --- | --- | --- |
| `c7e3a97` | full | 192 | 19.1 | 104, 2,372 |
| Parse after admission, a bulk task queue, resyncs yield, the warmer waits for the wave's end | restored | 128 | 16.3, 17.4 | 37, 665; 38, 581 |
| Followers apply in batches; one I/O thread; 3 ms iterations | restored | 80 | 14.9 | 35, 283 |
| Columnar blocks; 1 ms iterations | short | 128 | 11.8, 11.1 | 53, 310; 54, 289 |
| The same | short | 512 | 10.5 | 129, 732 |
| The same | short | 28 | 13.6 | 24, 103 |
| One array per index, each hash computed once, arrays for maps by partition | short | 32 | 15.1, 13.8 | 31, 157; 30, 120 |
| The same | full | 192 | 11.4 | 47, 359 |
| **Followers postpone applying**; no concurrent refinement; fewer other jobs | short | 64 | 7.4, 7.7 | 22, 100; 24, 101 |
| The same, which met [long mixed collections](heap.md) | full | 48 | 14.5 | 25, 203 |
| Refinement again, `HeapReserve`, a mirror forwards without a commit | full | 48 | 10.3 | 29, 118 |
| `IndexArena` | full | 48 | 7.6 | 19, 86 |
| **The state thread has its own core** | full | 48 | 6.1 | 16, 62 |

Changes in one row were not measured separately.

- **Postponing** was the largest step. Two thirds of all applying happens on followers, where nobody waits for it, and it was 24% of the state
  thread. It is not saved: it runs after the storm, or when a follower becomes leader. Under sustained overload it gains nothing.
- **The window sets the latency.** With 18 times the window, the storm was 23% shorter and live writes 7 times slower. Before the bulk queue,
  live pushes also waited behind every page continuation, which is why no window had helped.
- **Wrong guess: live writes need their own lane through Raft.** A partition gets a live write every 20 ms, so it would promote nearly every bulk
  entry ahead of it. A window of three pushes is enough.
- **Resyncs yield.** Twenty first or expired syncs build 40,000 states. They now wait for up to 15 s after their first page. That is
  shortest-job-first: it improves the p99, and those tablets finish 15 to 20 s after the others.
- **The warmer** filtered each block several times during a wave. It now starts when the wave ends, with the newer half of every feed.
- A mirror changes nothing when it forwards a write, so a ReadIndex replaces the first of that write's three commits.

## Thread placement

Linux often kept the state and I/O threads on one core, while the compiler at niceness 8 had the other for a third of the time.

| Variant, short run, window 28-32 KiB | Catch-up, s | Live write p99, ms |
| --- | --- | --- |
| Default | 13.6, 15.1, 13.8 | 103, 157, 120 |
| Workers and compiler in `SCHED_IDLE` | 13.4 | 150 |
| That, with the state and I/O threads pinned apart | 11.4, 12.6, 13.2 | 89, 138, 133 |

Pinning alone gave 6.1 against 7.6 s in one pair of full runs. With windows of 80 and 128 KiB it lost in two pairs (18.7 against 14.9 s, and 12.2
against 11.1 s), so the evidence is for small windows only. It is the default on exactly two cores, where it was measured. `SCHED_IDLE` was
dropped: beside another busy process, such a thread could hold up a safepoint for seconds.

## A lost server

| Build | Catch-up p99, s |
| --- | --- |
| With the long mixed collections | 26.9 |
| `538bd65` | 21.9 |
| Replicas are listed in the order in which they campaign, so that a tablet's next attempt reaches the new leader | 25.8 |
| Also workers and concurrent marking at niceness 5, and the compiler at 16 | 18.6, 15.2 |
| The same (`abcbf3c`) on an idle machine, alternated with the next row | 16.9, 12.6, 12.5 |
| `7d5e42a`, after [the work on the tail](#the-tail-of-live-writes) | 11.9, 12.0, 11.3 |

- **Wrong guess: the survivors both build each team's blocks.** The ordering showed no gain. It stays because it saves forwarding pushes.
- The profile showed the workers with 5.5 s of the first 20, against 4.2 s for the compiler and 3.3 s for marking. Hence the niceness.
- Its cost is not established. One run without a fault had 9.2 s and a live write p99 of 181 ms, both within the range of `538bd65`. A node that
  restarts under full load will compile more slowly; that was not measured.

## The tail of live writes

`abcbf3c` met the catch-up target in most runs, but not that of live writes. Two temporary probes found the causes: timestamps at each stage of a
commit, and a thread that printed the state thread's stack whenever an iteration took over 22 ms. These runs were checked and ran to the end.

In a storm a commit took 12 to 16 ms, of which the two syncs were 3. The rest is about four iterations of state threads that are 60 to 70% busy. A write through a
mirror needs a ReadIndex, two commits and four messages, and such writes set the p99.

| Step | Workload | Catch-up p99, s | Live write p99, ms | Its worst 5 s, ms |
| --- | --- | --- | --- | --- |
| `abcbf3c`, beside a build | reference | 11.5 | 282 | 357 |
| Postponed entries stay bulk tasks; local directory entries; a window of 36 KiB | reference | 9.6 | 100 | 184 |
| One checkpoint starts at a time; commit notices after 60 ms; fewer spills; other G1 limits | reference | 7.5 | 66 | 80 |
| `538bd65` | `hot-teams` | 28.3 | 1,144 | |
| The steps above without that of checkpoints; busy followers take the readers of hot teams | `hot-teams` | 20.7 | 663 | 1,162 |
| **Duplicates are searched from the newest entry**; checkpoints; [the tuning for the peers](peers.md#kept) | `hot-teams` | 12.4 | 101 | 159 |

Each row is one full run, and the changes in a row were not measured separately. The fifth shared its disk with another run's loading.

- **The postponed backlog became overdue at once** when the storm ended, or urgent when a reader was spilled to the follower. Either way it ran in
  slices of up to 6 ms beside the leaders' entries. It now stays in the bulk queue.
- **Checkpoints** had waited for the storm's end, and then four were captured in one task. The probe timed one capture at over 40 ms.
- **A duplicate of a hot patient's write loaded its whole history** on the state thread, in iterations of up to 160 ms, because the search gave up on more than 32 KiB
  of buffered entries. No CPU profile had shown it: it is rare, but every write on the node waits for it.
- **Rerouting** read each patient's directory through its leader, about three times per push. An outdated local entry is safe, because the home
  compares the assignment epoch. Only a rejection needs the leader; `OutdatedDirectoryTest` fails without that.
- **Spilling** took any reader, live polls included, but no follower accepted one while it had waiting work. A follower pays for filtering the team
  again, so now only a team's long pulls beyond the first 48 move. With 24, the reference storm spilled 784 readers; with 48, under 200.
- With the smaller window, a storm that has lost a server would have pushed for the 18 s that `DrainController` aimed at. It now aims at 12 s.

| Attempt | Result |
| --- | --- |
| 12 instead of 64 partitions (short runs) | 6.7 against 7.5 s, and 58 against 84 ms, from a third as many entries. The default stays, because it bounds the cluster's growth. |
| A mirror checks membership under its serving lease, without a ReadIndex | Not built. It saves about 7 ms, but the authority of writes would depend on clocks. |
| Two full runs at once | Their data exceeds the page cache. A lost server then took 28.7 and 19.0 s, against 15.9 s alone. |

## Left

- The goals of 5 s and 25 ms are missed at 7.2 s and 52 ms. The former is 1.6 times [the roofline](past-results.md#roofline). Live writes have a p99 of
  about 25 ms or more even without a storm.
- `concentrated-storm` and `hot-teams` miss 10 s with all cores busy; the I/O and state threads each have about a third of the samples. Spilling to idle followers gave 14.8 and
  28.3 s. Spilling by team, with larger slices, gave 12.2 to 13.0 s and 12.4 to 14.5 s. Neither is shown to be a hardware limit: at nginx's cost, their bytes need 2.6 and 3.6 s
  of the six cores, and those of `full-resync` need 17 s, against its 79.
- Reassigning a patient with a very long history decodes it on the state thread. In `hot-teams` one iteration took 0.5 s. A duplicate whose original
  is already in a checkpoint does the same.
- Under 3x overload, live writes have a median of 3 to 4 s for 15 s, while revokes and purges stay below 1 s at p99. Probably slow live polls fill the
  generator's connection pool, which they share with live writes. That was not verified.
- In `full-resync`, 837 to 2,631 requests got no response and were repeated in three runs, against 4,247 before the first page of a resync went ahead. Probably they time out in the queue of resync pages, which sends no heartbeat.

## No gain

| Attempt | Result |
| --- | --- |
| Record codecs composed from method handles (`7d30c3c`, removed by the next commit but one) | 10.5% of the state thread, against 11.5% with reflection. Each handle is compiled separately, and stays as cold. |
| Iterations of at least 2.5 or 3 ms | The same CPU under live load alone, and twice the latency. 1 ms stays. |
| Syncs paced at 1 instead of 3 ms | 13.8 s against 13.6 and 15.1 s |
| The JVM's default inlining limits | 12.6 s against 11.4 s |
| Higher C2 thresholds, and the compiler at niceness 16 | 7.7 s against 7.4 s |
| The rewrite of the index | Not visible in the storm's time. Bulk applying was only a fifth of the state thread. |

A push of 108 writes causes about 16 further commands: forwards, mirror deliveries and held writes. Each costs as much as a live write, about
35 µs per node, and together they outweigh the push. Batching them across pushes was estimated at 3% of the CPU, and not built.

## Release 0.1.0 against `baseline`

Three servers have 2 cores and 8 GiB each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The table lists three runs of each
commit, alternated. Both use TLS; the heap is 4 GiB in `baseline` and 6.5 GiB in `4e2fd2d`. The third run of `baseline` stalled and was
stopped 160 s into its storm, unchecked. The other five had zero violations.

| | Required | Goal | `4e2fd2d` | Median | `baseline` |
| --- | --- | --- | --- | --- | --- |
| Catch-up p99, s | 10 | 5 | 7.2, 7.5, 6.7 | **7.2** | 23.8, 21.5 |
| Catch-up p50, s | | | 4.4, 4.5, 4.1 | 4.4 | 14.7, 13.1 |
| Catch-up maximum, s | | | 12.9, 16.8, 14.9 | 14.9 | 32.8, 31.2 |
| Live write p99, ms | 100 | 25 | 63, 52, 52 | 52 | 2,050, 1,390 |
| Revoke p99, ms | 1,000 | 300 | 111, 113, 81 | 111 | 2,329, 1,878 |
| Purge p99, ms | 1,000 | 300 | 113, 89, 112 | 112 | 2,437, 1,805 |
| Reassignment p99, ms | | | 181, 159, 145 | 159 | 3,731, 3,412 |
| Queued writes/s | | | 79,700, 76,500, 82,200 | 79,700 | 26,800, 26,300 |
| Server CPU until the last tablet is current, s | | | 74, 96, 87 | 87 | 178, 168 |
| Time that the virtual cores waited for the host in the whole run, s | | | 2, 124, 2 | | 15, 2 |
