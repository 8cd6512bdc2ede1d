# Bundles of states

## Problem

[Stored states](stored-states.md) needed fold passes, and those needed idle time. Directly after loading at full size, 270 resyncs ran for 27 s after the p99, at about 465 µs for each
state, of which 45% was the store's scan. The unfinished passes took 10 cores in the wave, ran into the storm while its tablets were in their handshakes, and left the store at 1.55 times its size.

A seventh of those resyncs belong to new members, and all in `full-resync.yaml`. No image from before a grant may serve them, however often images are folded.

## The codec

One thread, the best of four passes over 7,457 patients of the reference workload. "Real" has 64 states of the same shape with distinct MTSamples transcriptions.

| States in one frame | 1, zstd | 1, words | 8 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| Bytes for each state | 6,523 | 5,319 | 3,855 | 3,273 | 3,098 | 2,990 |
| The same with real text | 6,397 | 6,163 | 4,841 | 4,226 | 3,990 | |
| Encoding, µs | 81 | 155 | 109 | 115 | 100 | 99 |

Reading an image takes 22 µs, and applying the journal to it 174. Leaving one state out of a bundle of 32 takes 56 µs for each state. Java decodes a bundled state in 51 µs, and a single one in 34.
A bundle is a [word block](word-blocks.md), so each client needed only a mapping from changes to states.

## Design

[The docs](../docs/internals/resources.md#stored-states) have the rules.

| Decision | Reason |
| --- | --- |
| A group ends at a patient whose ID has a certain hash. | Readers, passes and replicas agree without an index, and an access change alters at most two groups. |
| A row is never updated, and each use validates each state. | A wave costs no write. Rewriting a row for each removal would take 96 CPU-seconds of the wave (derived), and deleting it would lose half of the rows within two days. |
| A sweep deletes a team's rows, and cancels its pass. | No scrub has to find the former patients in them. |
| Rows are written by a checkpoint. | They never include an entry that the other rows lack. |
| Leaders run a pass under load, after a number of changes or a grant. | The cost is proportional to the writes: about three passes during the reference backlog (derived), or a seventh more CPU time. |
| Followers wait for a quiet minute. | Three copies under load would triple that. A new leader without rows builds its states, and then runs passes. |
| A resync of stored bundles does not move. | It costs a follower without them nine times as much (derived). |
| Gained patients are bundled by 16 aligned epochs, and only in the cache. | No later arrival alters such a bundle. Exact bundles for each reader would cost nine times what they save (derived). |

| Not built | Reason |
| --- | --- |
| Imported images, and a replay of the whole feed | It needs no pass, and has fewer bytes than single states. But `truncate` must drop its changes, so it works only until the first truncation. That much is kept. |
| The image and its journal rows on the wire | It keeps the scan, has three times the bytes of a bundle, and cannot serve a new member. |
| Fold passes under load | 341 µs and 12 KB for each patient, against 275 µs and 3.3 KB. |
| A flat merge of the journal | About a fifth of a build (estimate), for a second implementation of the records' rules |
| A layout from which a removal only drops ranges | A table or code that outlives a removal is derived from the removed values (I2). Groups by patient lose a quarter of the compression, and a wave touches all of them. |
| Sending filtered spans to followers | Replicas have different spans. Filtering has about 5% of the storm's CPU time, and the leaders' share of it is done in the wave. |

## Results

Three servers with 4 cores on separate machines, `shift-change.yaml` at scale 0.25, directly after loading, one run each with zero violations. The second build also has a new scheduler and
write path, and had faster processors, so only the bytes and the proportions are comparable.

| | Fold passes | Bundles |
| --- | --- | --- |
| Catch-up p99; slowest, s | 20.5; 35.7 | 11.5; 14.9 |
| Bytes for each delivered change, with states and uploads | 26.0 at full size | 23.7 |

`full-resync.yaml` at scale 0.004 with 12 hours of backlog, on three servers with one core of an overloaded machine, without the warm-up. Each column is one run with zero violations.

| | Fold passes | Bundles |
| --- | --- | --- |
| Catch-up p50; p99, s | 7.1; 8.2 | 3.4; 6.4 |
| Server CPU, s | 23.4 | 13.1 |
| Bytes, MB | 2,054 | 1,110 |

The store of a single node at scale 0.008, which leads every partition and so has all bundles, one run each. Each had just merged most of its files.

| MB | 0.4.0 | Bundles among the other rows | Bundles in the key range of segments |
| --- | --- | --- | --- |
| Largest sample of the load | 782 | 773 | 790 |
| At the storm, after 100 s of live load | 354 | 585 | 601 |

**That is 1.7 times 0.4.0's, where the bundles explain 1.23 (derived).** The rest is probably deleted rows, which the compaction planner does not count; it was not isolated. The separate key range bounds
those of bundles, but shows no gain at this size. With three replicas, only a third of them have bundles directly after loading. That was not measured.

## Failures

- **Pages shrink under memory pressure, and the first version cut its groups by the page's size.** No two readers then shared a build. With the whole backlog, that storm of resyncs
  took 64 s, and its workers 3 ms for each patient. Only `maxBytes` cuts a group now.
- **A cached bundle has the offset of its first reader,** so each member with a later grant built it again. New members now share one offset.
- **A key that is computed at the end of a job** would have cached a bundle from before a record purge for the readers after it. It is fixed when the build is planned.
- **Passes lag behind a bulk load.** In the run above, their rest took a fifth of the workers' time in the wave. None ran in the storm.

## Which replicas have bundles

Under load only leaders ran passes, so a failover directly after loading found no bundles. After a quiet minute all three replicas had them, which is too much disk.

**The 1.7 times above were mostly level 0,** whose size does not depend on the scale. One of three nodes at scale 0.02 had 1,330 MB of files after a run, of which 359 were in level 0. Its live rows had 970 MB, with 76 MB of
bundles for a third of the teams. Bundles for all teams would add a quarter to the other rows, before any deleted ones. At scale 0.25, the largest peak of a node was 16.8 GB, which is 1.2 times that of 0.4.0.

| Decision | Reason |
| --- | --- |
| The leader and its successor have bundles. | They add a sixth to a cluster's live rows (derived), and the successor wins the election. |
| Under load, the successor runs a pass only when its bundles are unusable, and none for a grant. | That is one pass in the reference backlog, or about 4 µs for each write (derived). |
| Another replica keeps its bundles until a pass is due, and then deletes them. | A leader that has moved away often returns. |
| A scan that continues on another replica can lower its offset to that replica's pass. | Its offset is otherwise that of the first replica's pass or of the head, after which nearly every older stored state is rebuilt. The cursor equals that of a scan which had started there. |
| Followers do not copy the leader's rows. | It would cost 15 instead of 345 µs for each patient (estimate), but a row from before a purge could arrive after the follower's sweep. |

Tests count the builds after a move. The effect on a storm with a lost zone was not measured alone.

## New members

`full-resync.yaml` built half of all states in its storm, although every team had a pass from the last 30 s. **Wrong guess:** the cache was evicting bundles, or readers moved to followers. A log of each build showed neither.
A copy knew only the offset of its last change. A queued write after the member's grant therefore hid that the patient had not changed between the pass and the grant, and its stored state was rebuilt.
A copy now also remembers the gap in its changes around the last grant, in 16 bytes of memory. After a restart it is unknown, which costs only those builds.

All runs have scale 0.02, TLS, 16 partitions, one core for each server and zero violations. Only one has the warm-up.

| `full-resync.yaml` | Catch-up p99, s | Server CPU, s | Of that, workers | GB | Largest peak disk of a node, MiB |
| --- | --- | --- | --- | --- | --- |
| Busy machine: 0.4.0 | 35.7 | 102 | | 11.5 | 1,736 |
| Before; the same with the warm-up | 18.5; 18.9 | 51; 51 | 16.7; 24.5 | 5.9 | 2,071 |
| With the gap, at a lower load of the machine | 11.8 | 32 | 7.5 | 5.9 | |
| 0.4.0 again, also at a lower load | 20.5 | 57 | | | |
| Idle machine, alternately: 0.4.0 | 25.1, 26.5 | 71, 71 | | 11.5 | 1,690, 1,742 |
| `e06173eb` | **13.3, 17.0** | 38, 47 | | 5.9 | 1,914, 1,877 |

**That is 0.53 and 0.64 of the time of 0.4.0, so half is missed** without the warm-up. The bytes are 0.51. In the run with 11.8 s, the compiler had 9 of the 32 CPU s. The two last runs differ by a quarter for an unknown reason.
