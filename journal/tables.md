# Tables that grew for ever, and extreme shapes

The status of a purge scanned the team's access log once for each record, on the state thread. With 10,000 records and
110,000 removals, that stalled other teams for 22 s on 0.1.0. Another team's write now takes 0.02 s during that read.

## Decisions

The alternatives were rejected by reasoning, and were not built.

| Table | Chosen | Rejected |
| --- | --- | --- |
| Access log | Pages, and the newest 64 to 127 removals in memory. An append or a recent cursor never misses. | Only pages: every removal would need a prefetch. |
| Removals that filter the feed | In memory until their blocks are truncated. Workers build the filters. | Pages: checkpoints and shared builds could then miss. |
| Last removal of a patient or record | Rows that are written without a read, and read by workers. | A paged index: one random page load for each removal. |
| Purges | Rows that workers read, with paged indexes of IDs, times and missing records. | Purges in pages: 64 purges of 10,000 IDs are too large for one. |
| Results of access calls | In the target's directory entry, whose page the call changes anyway. | Pages by call ID: one more changed page for each imported patient. |
| Devices | Pages. A pull whose page is not loaded is recorded without a lookup. | A load: the pull would wait for it. |

A truncated block can no longer be filtered, so a plan that still names it gets no data and is planned again.

One run each of `shift-change.yaml` at scale 0.005, on 3 shared cores, before and after paging the access log, purges and
devices: 7.83 and 7.29 server CPU-seconds, and a catch-up p99 of 1.50 and 1.21 s. One pair cannot establish a gain.

## What the generator found

Three nodes and the generator shared 3 cores of a busy machine. The causes are from one profile.

| Shape | Slowest unrelated write | Cause |
| --- | --- | --- |
| `patient_teams` | 845 to 1,600 ms | No long step. Probably 64 copies of 1 MiB queue ahead of live writes. |
| `held_count` | 464 to 1,053 ms | A handoff adopts 100,000 summaries in one step, and a release applies 5,000 writes in one. A later profile had steps of 0.3 to 0.4 s on each replica. Those of a handoff mostly sort the writes: to prefetch, to count and to send them. Removing the first two sorts showed no gain (1,432 against 960 ms, one run each on a busy machine), and was dropped. A release is planned twice, to prefetch and to apply. |
| `held_bytes` | 297 to 561 ms | Each fold encodes all held writes into one array, which causes full collections. |
| `purge_records` | 145 to 337 ms | The leader inspects and purges 10,000 records in one step of 180 ms. |
| `keys`, `batch_length` | 132 to 504 ms; 102 to 273 ms | Not established. |
