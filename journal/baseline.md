# The baseline

The tag `baseline` is commit `e723186af24887f72401f52088f55282599244f0`, the untuned system.

Three runs of the tag with `--scale 0.125 --tls --server-cores 2 --set duration_seconds=20`, on an idle machine with 32 cores,
had zero violations and no team-wide resync caused by a reassignment:

| Run | Catch-up p50, p99 | Live write p99 | Revoke, purge p99 | Server CPU |
| --- | --- | --- | --- | --- |
| 1 | 15.0, 25.0 s | 1,401 ms | 1,844, 1,962 ms | 202 s |
| 2 | 16.1, 29.5 s | 2,480 ms | 2,791, 2,593 ms | 209 s |
| 3 | 19.6, 33.7 s | 4,841 ms | 2,535, 2,836 ms | 241 s |

## Earlier runs

The two runs below were made
on commits just before and just after it, not on the tag itself.

Each is a single run of `workloads/shift-change.yaml` with 3 nodes, 64 partitions, 3 replicas and 4 GiB heaps, on 8 cores
of a 32-core AMD EPYC virtual machine. Other work kept the machine's load average near 40 and could use the same cores.
The timings are therefore too pessimistic to compute a speed-up from.

| | Scale 0.05 | Scale 0.125 |
| --- | --- | --- |
| Commit | `d676bee` | `9e42a83` |
| Other options | none | `--tls --server-cores 2 --set duration_seconds=45` |
| Cores | servers and generator share 8 | 2 for each server, 2 for the generator |
| Violations | 0 | 0 |
| Changes and states checked | 107,083,320 and 148,664 | 249,417,462 and 349,500 |
| Catch-up p50, p99, maximum | 6.2, 9.3, 10.1 s | 32.7, 48.5, 62.1 s |
| p99 of connecting, pushing, pulling | 0.8, 8.3, 1.9 s | 7.9, 32.2, 30.1 s |
| Live write p99 | 1,373 ms | 10,084 ms |
| Reassign, revoke, purge p99 | 4,432, 1,329, 1,037 ms | 5,689, 3,437, 2,718 ms |
| Queued writes | 222,733 at 22,900/s | 551,489 at 13,500/s |
| Delivered changes, bytes on the wire | 71.2 million, 2.94 GB | 182.5 million, 7.51 GB |
| Server CPU in the storm | 68 s | 337 s |
| Generator CPU in the storm | 8.9 s | 78.7 s |
| Retries | none | 2,748 after `retry`, 7 without a response |
| Resyncs: `access_gained`, `initial_sync`, `membership_changed`, `tombstone_horizon_passed` | 115,675, 7, 1, 9 | 292,054, 21, 5, 9 |
| Largest node's peak memory and disk | 4.6 GB, 4.7 GB | 4.9 GB, 10.2 GB |
| Populate, backlog | 50 s, 174 s | 126 s, 666 s |

No reassignment or purge caused a team-wide resync.

## What the runs show

- Pushing the queues is the longest step of a catch-up at both scales.
- At scale 0.125 the generator, which had a profiler attached, limited the first 8 s (see
  [load-generator.md](load-generator.md)). For the next 36 s the servers used 5.8 to 6.0 of their 6 cores.
- The last 27 tablets took from 49 s to 62 s. Resyncs finish last: the median was 57 s for first-time tablets and 58 s for expired ones.
- Garbage collection is a large cost at scale 0.125. By the start of the storm, one node had spent 105 s in 698 young
  collections and 2.3 s in a full one, with 2.7 GiB in its old generation. In a 10 s sample of loading, its collector
  threads used 0.92 cores and its state thread 0.65.
- Light load is expensive: at scale 0.05, 1,250 live writes/s and 83 polls/s kept 1.6 server cores busy.
- Loading is limited by the servers, which used 5 to 6 cores while the generator used about 0.5.
