# Stored states

[Bundles](state-bundles.md) have since replaced the fold passes. Gained patients still leave as stored images.

## Problem

At full size, building states took 37 CPU-seconds before the storm's p99 and 119 after it. 271 resyncs set the slowest tablet, and could not move.

The table has the CPU time for one patient of the reference workload, on one thread and from the page cache. It is the best of four passes over 12,432 patients
of a store that 0.4.0 had loaded. Under a storm, the same work took about twice as long.

| Work | µs | Bytes |
| --- | --- | --- |
| Reading the image row | 19 | 6,547 |
| Scanning the image and the journal | 60 | 12,228 |
| Building a state, with that scan | 201 | 7,233, or 6,963 in the image's two zstd frames |
| Folding, with that scan | 341 | 11,914 |

## Design

The records of an image already had the encoding of a `STATE` frame, so the image is the stored frame. Sweeps erase it as before, and no client changes.
[The docs](../docs/internals/resources.md#stored-states) have the rules.

- **A stamp states a fact about the feed:** the copy's changes after a version start at an offset. The read checks the image's version. A stamp that claimed
  what the store holds would be wrong between a fold's capture and its write, and for a handoff that 0.4.0 read in that interval.
- **The sender folds a handoff,** once instead of on three replicas. The old team's journal has values that the new readers must not get.
- **A resync starts at the last fold pass.** Queued and live writes change most patients during a storm, so hardly any image is current at the head.
- **Resyncs have their own backlog for moves.** In one backlog, a node with only resyncs left would refuse the catch-ups that precede them.

| Option | Verdict |
| --- | --- |
| A second copy of each state | Not built. It adds 38% to the disk on all replicas, or 13% on leaders alone (derived). |
| The image and its journal on the wire | Not built. It keeps the scan, needs both clients, and has about 30% more bytes (derived). |
| Folding in every flush | Not built. It would triple the maintenance cost of a write (derived), also in a storm. |
| One iterator for 16 scans | 77 to 48 µs for each scan, and 38 µs in key order. Not kept: it saves 12% of a build, and an iterator would have to outlive a call. |
| Bundles of states | Not built. A bundle cannot be a patient's stored image. |

## Measurements

Each row is one run at scale 0.02 with zero violations: three servers and the generator on one core each, of a machine that other jobs overloaded.
Its speed varied by 60% between runs, and the builds differ in other changes too, so only large differences mean anything. In these runs,
leaders folded on a busy machine too.

| Workload and build | Warm-up, s | Catch-up p99, s | Server CPU, s | Of that, workers | Peak disk, GB |
| --- | --- | --- | --- | --- | --- |
| `shift-change`, 0.4.0 | 30 | 6.7 | 26 | | |
| `first-time-10`, 0.4.0 | 30 | 31.9 | 93 | 29 in samples | 1.86 |
| Without passes | 30 | 28.9 | 91 | 34 | 1.78 |
| With passes, which did not finish | 30 | 30.5 | 93 | 33 | 1.95 |
| With passes that covered the leaders | 60 | **10.8** | **35** | **4** | 2.17 |
| `full-resync`, 0.4.0 | 30 | 26.1 | 76 | 21 in samples | |
| With passes, which did not finish | 30 | 32.0 | 95 | 18 | |

**The gain needs idle time before the storm,** which a night has and a benchmark directly after loading lacks. With it, `first-time-10` took 1.6 times
the reference storm of 0.4.0. `full-resync` is not halved: two thirds of its time are not builds, and its generator was 77 to 93% busy.

The replaced images wait for a compaction. Directly after a pass over all replicas, a node had 1.5 to 2.0 GB instead of 1.25.
The gains of folded handoffs and of moving resyncs were not measured alone, and nothing was measured on an idle machine or at full size.

## Wrong guesses

- **A thread of the lowest priority was expected to cost live writes nothing.** It raises the machine's load, so the node batches. During the wave, the live writes' p50 was
  32 to 41 ms with passes and 5 to 10 ms without. Passes now wait while the node batches. That version was not timed.
- **Half of a pass was expected to save half of the builds.** The run above shows no gain, and the cause is unknown. Resyncs that move to a follower without recent images may cancel it.
- **A pass at every sixth of the patients' size looked cheap.** It costs about 20 µs for each write and replica (derived), more than a queued write itself.
  Passes therefore wait during heavy writes, and a team pauses between two.
- **Folding was expected to shrink the store.** Keys and stamps keep 97% of the bytes.
