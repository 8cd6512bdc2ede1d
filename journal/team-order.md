# Serving a team's tablets together

## Problem

With binary pushes and two shards, the pushes of the full-size storm ended after about 20 s, and the pulls after 34 s. The page queues were
nearly always empty, because readers waited for the egress window. That had three effects.

- The node did not count as loaded, so the cache warmer ran. Workers took 10 to 12 cores while each HTTP thread waited for a core twice as long as it ran.
- A team's pushes were spread over the whole push step. Each one invalidated states and tail chunks that the team's other readers needed.
- Every page went to the end of the egress queue, so more removals arrived between a reader's pages, and each caused more filtering.

## Runs

All are single runs at full size with zero violations, 6 GiB heaps, and servers that had restarted on saved data two to three minutes earlier.

| # | Change | Seed | Catch-up p50; p99; maximum, s | p99 of push; pull, s | Live write; revoke p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | None. A sweep ran, and one disk filled because of the saved copy. | 901 | 19.1; 34.2; 66.6 | 16.4; 25.1 | 964; 1,324 |
| 2 | The sweep postponed, as in all later rows. Egress windows of 1 to 16 MiB on different nodes. | 901 | 15.6; 33.6; 72.0 | 17.8; 19.9 | 637; 2,091 |
| 3 | The changes below, with 1 MiB | 902 | 15.1; 26.2; 72.0 | 11.3; 13.8 | 558; 1,427 |
| 4 | 2 MiB, and no warming during resyncs | 902 | 14.4; 25.8; 69.0 | 14.0; 14.7 | 824; 1,487 |
| 5 | As 4 with 1 MiB. One server sent a tenth of the others' bytes, for an unknown reason. | 902 | 15.5; 44.3; 138.2 | 26.5; 18.5 | 3,379; 4,600 |

Row 3 has these changes, which were measured only together and with another seed:

- Waiting pushes of one team start together.
- A catch-up keeps its position in the egress queue. A move withdraws a page that waits there.
- Waiting readers pause the warmer and flushes, and slow a sweep.
- `SweeperThreshold=50`. Growth of the code cache had started a marking cycle, which took about 25 CPU-seconds of the storm.
- [Trap limits of 1](compiler-traps.md).

**Wrong guess:** 5 to 7 of 40 measured cores were idle late in row 3, so a larger window should help. Row 4 gained less than the noise and delayed
handshakes and live writes, so 1 MiB stays.

## Left

The slow server of row 5 was saturated before the storm too. It started slowly, and its young collections took 58 ms against 19 ms on another, so the machine is the
probable cause. The run was not repeated. A slow server keeps its leaders, so its pushes set the p99 in row 5. Resyncs still set the maximum. Their states are built mostly after the other catch-ups, at about 15 cores. In a restarted process, the compiler
takes 3 to 5 cores during the first 15 s.
