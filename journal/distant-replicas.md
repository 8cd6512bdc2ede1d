# Round trips of 50 ms between replicas

## Problem

Three mechanisms assumed a local network. The bulk limit shrank whenever live pushes took over 25 ms, which they then always do, so it stayed at 32 KiB until the
backlog reached 8 s. Snapshots and handoffs awaited each chunk.

## Changes

The figures are virtual time in the simulation, which has no CPU cost, so each is its change's gain by itself.

| Change | Test | Before | After |
| --- | --- | --- | --- |
| The latency target is at least 1.5 times the fastest recent commit. | 60 pushes of 75 KB beside live writes, round trip of 50 ms | 3.6 s | 1.2 s |
| A handoff sends four chunks at a time. | 43 chunks, round trip of 100 ms | 8.5 s | 2.1 s |
| A snapshot has four chunks in flight. | From the first of four chunks to the installation | 4 round trips | 1 |

A real storm showed no gain. With three servers of one core at scale 0.02, and about 50 ms from the benchmark's proxy, the catch-up p99 was 7.3 s before and 8.8 s after.
Each is one run with zero violations, on a machine with a load average of about 100, and the generator lagged by up to 1 s. The live write p50 of about 80 ms was also just
above the new target. A run on idle machines has to decide whether 1.5 is the right factor.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| The base latency | The fastest live push: a refusal commits nothing, and takes no time. The fastest bulk command: in a storm all are slow, so the target would rise on a local network too. | The fastest log entry of any kind in 30 to 60 s. Below 17 ms, nothing changes. |
| Handoffs | A sliding window. The recipient ignores a chunk that is out of order, so the sender would have to rewind. | Batches, after each of which the recipient names the next chunk. |

The cost is memory: a snapshot holds 4 MiB instead of 1 at each end, and a live write can wait behind 1 MiB of a handoff instead of 256 KiB.
