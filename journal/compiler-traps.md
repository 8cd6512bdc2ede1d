# Compiler traps, and what a write costs over a long run

## Problem

A write took more CPU time than in both releases, and its profiles were flat. One leaf was spread over hundreds of callers:
`Unsafe.allocateInstance` had 2.5% of all samples under the live load. Its callers were compiled by C2, which normally replaces it by an inline allocation.

The cause was `-XX:PerMethodTrapLimit=0`, from [state-thread.md](state-thread.md). With it, C2 treats every method as having trapped too often,
and then refuses the intrinsics that can trap. Each capturing lambda became a native call. [storm.md](storm.md) had once rejected the option for
its intrinsics, and it came back in a row of five changes that were measured only together.

## Options

The four options ran at the same time, each on 8 cores of a virtual machine without other jobs, once for each load and with zero violations. Three
servers had 2 cores each, with TLS. The storm was the servers' first, with 16 partitions, 2 shards, 4,000 tablets and 6,200 live writes/s. The last
three rows are the write loads of [the comparison with peers](past-results.md#peers).

| Trap limit | 0 | **1** | The default | The default, without C1's branch profile |
| --- | --- | --- | --- | --- |
| Live load for 10 s: state threads; all, CPU s | 14.5; 26.0 | 12.6; 23.6 | 12.9; 22.8 | 12.9; 25.1 |
| Storm: state threads; C2; all, CPU s | 28.2; 7.9; 78.0 | 24.8; 11.7; 73.2 | 25.6; 12.8; 85.2 | 26.6; 14.0; 79.4 |
| Queued writes: state threads, CPU s | 9.5 | 7.8 | 9.1 | 8.4 |
| Queued writes per CPU-second | 31,300 | 35,400 | 32,900 | 35,200 |
| Single writes per CPU-second | 6,580 | 6,870 | 7,430 | 6,230 |

The limit is now 1. In a first storm, the compiler takes about what the state threads save, but at the lowest priority. The storm's totals also differ
by checkpoints, which took 4.2 to 9.5 s. The evidence is thin: in one pair of consecutive runs on a busy machine, the state threads took 4% less time in
the storm and 13% more under the live load.

## Other changes

| Change | Result |
| --- | --- |
| Before a replica applies a push, it looks up the copies only if their team has unloaded pages. Any unloaded page of the partition caused that lookup before. | Kept. The lookup had about 1% of all samples of a full-size storm after a restart. The gain was not measured. |
| A flush first reads its segment in order, because following the patients' chains misses the CPU cache | Rejected. Checkpoints took 2.5 and 4.8 s, against 4.9 and 2.4 s. |
| Successors keep no patient indexes | Rejected. The state threads took 8.0 and 7.6 s instead of 8.5 and 7.6 s, and a failover would start without indexes. Checkpoints took 9.7 and 11.4 s in those runs, so the rate was 23,800. |
| The default inlining limits, with a trap limit of 1 | Rejected. In one storm each, C2 took 13.1 instead of 6.9 s, and the state threads 16.2 instead of 14.4 s. |

## The names in `after`

A field in `after` takes 4 bytes of a binary push and, by the sizes of its objects, 100 bytes of heap. It was charged 10. A push of 8 MiB could
therefore hold 200 MB, and the charge comes only after parsing. A name is now charged in full and counts as work. The mutations that follow 131,072
names get `retry`, so a push keeps at most 26 MB of them. Refusing the request would have blocked a queue whose mutations are all valid.

Three nodes with heaps of 384 MiB applied a push of 8.0 MB with 2 million names in ten requests, two mutations each.

## Writes, against release 0.2.0

These runs of `f006b1a1` have only the write loads of [the comparison with peers](past-results.md#peers), and the generator has 2 cores. None found a violation.

| Writes per server CPU-second | `f006b1a1` | 0.2.0 |
| --- | --- | --- |
| Queued; simultaneous runs on a machine without other jobs | 33,900, 35,600 | 22,700, 29,000 |
| Queued, over 24 rounds instead of 4; alternated on a busy machine | 24,100 with a profiler, 26,900, 27,900 | 25,500, 23,800, 23,300 |
| Single; the simultaneous runs | 7,540, 7,560 | 7,480, 7,700 |
| Single; the alternated runs | 6,630 with a profiler, 7,880, 7,560 | 8,210, 6,150, 6,820 |

The figure for 4 rounds depends on which checkpoints fall into them: one more pair on the busy machine gave 21,000 against 25,900.
## Left

The rate of queued writes depends on which checkpoints fall into the four measured rounds. They took from 2.4 to 12.5 CPU-seconds in runs of nearly
equal builds, and all other threads 12 to 17. Runs of 24 rounds average that out.
The two simultaneous runs still had the rejected read of a segment. Single rounds of the long runs took from 2.7 to 25.5 s, against 4.8 to 8.3 s for 0.2.0;
the most expensive ones were not profiled.

In a profile of five rounds, before these changes, the state threads had 44% of the samples and checkpoints 24%. Every replica encodes and compresses the
same journal rows (11%), feed blocks (7%) and folds (4%). Doing that once, or compressing a team's rows together, is the largest gain left, and was not
tried. Neither was batching the small commands after a bulk push; [encoded-writes.md](encoded-writes.md) has their counts. Calls into MicroRaft took
about 2% of the samples under the live load. The misses have not been shown to be a hardware limit.
