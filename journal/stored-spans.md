# Stored spans

## Problem

At full size, release 0.4.0 spent 23 CPU-seconds of a storm filtering blocks, 20 merging them into spans and 12 encoding tails. Spans existed only in
a leader's cache, so a follower or a restarted node merged them again. The warmer filtered whole feeds, also the third that no cursor reaches.

Counters in a throwaway build showed where the bytes go. The run was `shift-change.yaml` at scale 0.016, on three nodes with one core each.

| Part of the storm's pulls | MB | Bytes for each change | Skipped before cursors, MB |
| --- | --- | --- | --- |
| Spans of 8,192 changes | 292 | 17.3 | 22 |
| Blocks of up to 2,048 | 100 | 21.6 | 10 |
| Chunks and rows of the tail | 28 | 24 to 36, and 100 in rows | 0.4 |
| States, with those of resyncs | 259 | | |

So changes take 20 bytes each. The rest of the 28 to 31 bytes for each change are states and uploads.

## The length of a span

One JVM alternated the variants, on one team of 1,500 patients. "Real" has MTSamples transcriptions and an author and time for each write. Times
are thread CPU on shared cores, for a filter that removes 10 patients.

| Changes | 128 | 512 | 2,048 | 8,192 | 16,384 | 32,768 |
| --- | --- | --- | --- | --- | --- | --- |
| Bytes for each change: synthetic; real | 32.6; 41.5 | 25.0; 32.3 | 19.8; 26.3 | 16.2; 22.3 | 15.1; 21.0 | 14.5; 20.0 |
| Filter, ns | | | 554; 763 | 365; 534 | 404; 489 | 314; 527 |

Merging four blocks while filtering them takes 568 and 853 ns. A size fits `n + 23 * sqrt(n)`, which `SpanPlanner` uses with raw bytes.

A model drew 150 teams with the reference workload's cursors, and added up these sizes with the skipped parts. It has no tails.

| Bytes for each delivered change: synthetic; real | 20 readers in a team | 100 readers |
| --- | --- | --- |
| 0.4.0: spans of 8,192, or the last block for a cursor in it | 18.2; 24.9 | 18.1; 24.9 |
| Spans of 8,192 that replace their blocks | 19.0; 26.1 | 18.9; 25.9 |
| The same with 16,384 | 19.9; 27.4 | 19.9; 27.4 |
| Longer spans for older changes | 18.8; 25.8 | 18.8; 25.7 |
| **Up to 16,384, ending at the block boundaries that suit the cursors** | **17.2; 23.6** | **17.7; 24.3** |
| Ending exactly at cursors | 16.8; 23.1 | 17.4; 23.9 |

**Wrong guess:** replacing four blocks by their span would cost nothing. It costs 5% more bytes, because a reader loses the short first block.

Cursors only move to the head, so those inside a range are known when it is merged. The device registry is replicated and has the time of each last pull, which
the blocks' commit times turn into a position. That needs no new row, and a wrong clock costs only bytes. Exact ends would need offsets in the registry, and merges that split blocks.

A merge must grow its largest block by a factor. With a plan after every block, the factors 1, 1.15, 1.3 and 1.4 gave 17.1, 17.2, 17.3 and 17.5 bytes, and
2.4, 2.2, 2.0 and 1.8 rewrites of a change. With all readers before a growing feed, 1.15 rewrote each change 3.8 times, so it is 1.3.

## Rules of a merge

| Rule | Reason |
| --- | --- |
| A span is a block under the key of its first part, written in one batch between checkpoints. | Blocks were already local to a replica, so digests, snapshots, the filter and the sweep treat it like any other. |
| It is filtered only if a checkpoint has every removal. | Its rows then never depend on an entry that a restart replays. |
| A job from before the merge follows a reference to the span, and cuts its own range. | Its row has been deleted, or holds more changes. |
| The horizon skips a block that is being merged. | The deletion of its row would delete the span. |
| A sweep resumes at the block that contains its offset. | A merge can join rewritten and other blocks. |
| A reader who cannot take the span gets a shared half, quarter or eighth. | Small pages and new members would otherwise each encode their own. Each part decodes the whole span. |

## Results

Counts at scale 0.016, one run each, with zero violations. The host's load changed thread times by up to 1.6 between runs.

| | 0.4.0 | Stored spans |
| --- | --- | --- |
| Bytes of changes for each change, with skipped ones: `shift-change`; `visit-bursts`; `hot-teams` | 20.1; 22.8; 20.2 | 19.6; 22.2; 20.0 |
| `shift-change`: CPU-seconds of block builds in the storm's first 5 s | 1.2 | 0.4 |
| Merges while loading: CPU for each change and replica; disk saved | | 0.62 µs; 4.1 bytes |

The gain in bytes is half of the model's. A ninth of the delivered changes are sealed only during the storm, or not yet, and stay in short blocks.

Three storms ran at once on an otherwise idle machine with 32 cores, alternating `ed506329` and the first version. Servers had one core each. One round of the
old build passed the time limit while its host was busy, and has no result.

| | Before | First version |
| --- | --- | --- |
| `shift-change` at 0.04: catch-up p99, s | 6.5, 5.2 | 4.7, 3.6, 3.5 |
| Server CPU, s | 35, 30 | 29, 28, 23 |
| Wire bytes for each change | 26.2, 26.2 | 25.7, 25.6, 25.6 |
| Live write p99 in the storm, ms | 106, 88 | 110, 89, 99 |
| The same in the worst 5 s of the reassignments | 15, 14 | 17, 21, 19 |
| Loading the backlog, s | 86, 94 | 105, 109, 100 |
| Peak disk of a node, MB | 2,570 to 2,775 | 2,564 to 2,831 |
| `hot-teams` at 0.02: catch-up p99, s | 4.0, 3.3 | 3.8, 3.2, 3.4 |
| Peak disk of a node, MB | 978 to 1,039 | 1,092 to 1,278 |
| All nodes restart 10 s before a storm at 0.04: catch-up p99, s | 79, 75 | 83, 103, 71 |

A restart on one core takes so long that blocks do not matter. The higher peak of `hot-teams` is not explained: a run at 0.016 ended with 2,773 instead of 2,761 MB on three nodes.

## The warmer

It filters only from the oldest cursor on. Its first version also filtered without a limit on the machine's load, during reassignments and for followers. That delayed
live writes and loading, as the table shows. A block that is filtered early in a burst is stale again at its end, so only the last seconds are of use. Those builds now
stop at three quarters of the CPU, and followers' at half. These limits were not timed on an idle machine.

## Not kept, or not built

| Option | Result |
| --- | --- |
| Storing each filtered span | A removal touches nearly every span of its team: 30 times 2 MB a day for each team and replica (derived), and stale after the next one. Merges and sweeps store filtered spans. |
| One branch-free loop that decodes, resolves and checks references | 0.95 to 1.03 of the filter's time. Its profile is flat: zstd has a third, and no Java loop more than 7%. |
| A second filter that splices the encoded columns | About 0.6 of the time (estimate), or 5 CPU-seconds of the storm, for a second implementation of the format |
| A wire format with one table for each span and chunks that a reader can skip | 11% fewer bytes than fixed spans, and 4% on real text (derived). The ends at cursors gain about as much. |
| Spans of 32,768 | 1% fewer bytes in the model, and twice the cost for each part |
| Joining the tail's short chunks | Encoding takes 1.2 µs for each change and saves 11 bytes, so it needs about 16 further readers (derived). Tails have 6% of the changes' bytes. |
