# What the fixes of 0.4.0 cost the main job

`bin/epochsync bench workloads/shift-change.yaml --scale 0.125 --tls --server-cores 2 --server-memory-gib 4 --set duration_seconds=20` ran on one
machine with three servers, alternately on 0.3.0 (9dab0d6d) and on the fixed code. Every run had 0 violations.

| Fixed code | Its catch-up p99, s | That of 0.3.0, s | Ratio of the medians |
| --- | --- | --- | --- |
| afb8b1cf | 8.34, 11.70, 12.40 | 7.89, 7.37, 9.49 | 1.48 |
| ddcbdf53 | 9.19, 7.98, 9.15 | 8.95, 9.38, 9.66 | 0.98 |
| 6c8e56f3 | 9.00, 9.21, 8.03 | 9.18, 8.63, 10.53 | 0.98 |
| 8d787d97 | 11.58, 11.34, 8.31 | 9.20, 10.04, 10.11 | 1.13 |

The two slow runs of afb8b1cf waited longest for the host's processors, but their servers also used about 35% more processor time, so a real
slowdown seemed possible. It did not recur with ddcbdf53, which has those fixes, the lease watchdog and the admission of loads. The host's processor time
of its runs was 1.01 times that of 0.3.0, and their wall time 1.04 times. No fix was measured by itself, and none was undone for its speed.

6c8e56f3 adds the fingerprints of the log, and the renewal of copy markers before each revoke. Its processor time was 1.03 times that of 0.3.0. The medians of p99 in the storm were 123 against 114 ms for
a live write, 419 against 317 ms for a reassignment, 214 against 301 ms for a revoke, and 239 against 196 ms for a purge. The ranges of the three runs overlap for each.
The push within a catch-up was slower in every run, 5.2 to 5.3 s against 4.4 to 4.8 s.

8d787d97 adds the rule for late pages. Its processor time was 1.00 times that of 0.3.0, and its wall time 1.02 times. The ranges of p99 overlap. Later commits were not measured.
