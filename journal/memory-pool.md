# The memory pool, write cost and refusals

## Decisions

- Grants are fixed shares, and only the block cache borrows. Usage is sampled every 200 ms, so no allocation path takes a lock.
- A command's weight is the larger of its work and its bytes. An ordinary mutation has about 300 of each, so the windows of
  [storm-scheduling.md](storm-scheduling.md) keep their meaning. The ratios between mutation, operation and field are estimates.
- Quotas are counted in memory on each node. The leader logs its decision, so they need no replicated state.
- A shortage refuses data only if a majority has it. Otherwise one small disk would stop every partition that its node leads.

## Measurements

Three nodes with 1 GiB heaps shared 4 cores of a busy machine, without TLS. The table has the slowest write to another team, in one run
before and one after patient content moved to pages. There is no run without cost admission.

| Request | Milliseconds |
| --- | --- |
| 200 mutations of 1,200 operations | 50, 20 |
| 200 mutations of 4,000 fields | 50, 60 |
| 5,000 mutations of 40 operations for one patient | 30, 190 |
| 7 mutations of 1 MB | 80, 150 |
| 5,000 new patients in a push | 250, 250 |
| Import of 100,000 patients | 240, 190 |
| Import of one patient with 400,000 records | 50, 100 |
| One mutation of 200,000 operations | 370, 220 |
| 5 mutations of 170,000 fields | 260, 460 |

The same cluster imported 4,970,000 patients of one record, with ascending IDs, into 1,024 teams, until a timeout of 900 s. It did about 6,800 a
second while it had the cores alone, also at the end. Then 50,000 writes to random patients were applied in 26 s, with one full collection on the
observed node, and 32 teams were pulled whole. That node had 246 MiB of live heap, 1.5 GiB resident and 1.4 GiB on disk.

- The histogram showed a leak: with a full cache, `StateWarmer` queued every team again each second.
- Page boundaries still grow with the data, by about 10 bytes for each patient, outside the pool.
- The collector took half of the import's CPU, and the state thread a third. `-XX:NewSize=64m` lowered the collector's time for a patient from 71
  to 38 microseconds, but that run had a full collection and no storm was measured, so it was not kept.
- With 400 MiB heaps, patients of about 64 MB of text, small fields or held writes were written, reassigned and pulled. Four concurrent
  reads by an administrator ran a node out of memory, so such reads now run in turn or are refused.

## Extreme shapes with the cache outside the heap

One run of `6ded3518` had 6 cores, which it shared with a build and another benchmark for most of its time. All 26 shapes gave right answers. The nodes retained
465 to 491 MiB of heap with a pool of 614 MiB, of which at most 244 MiB were charged. Eight shapes exceeded 250 ms, and the run does not show whether they or the other jobs caused that.

| Shape | Slowest unrelated write, ms |
| --- | --- |
| `readers` | 769 |
| `patient_bytes` | 567 |
| `purged_records` | 536 |
| `held_count` | 422 |
| `patient_teams` | 403 |
| `removals` | 280 |
| `purge_records` | 271 |
| `held_bytes` | 252 |
