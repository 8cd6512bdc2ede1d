# J58, J59, J60: the fault test could not judge the fence

The developers (models) saw 13 `fence` events that they attributed to the recorder without proof. They then allowed 250 ms plus every measured
stall, and `FaultHistoryIT` allowed 2 s. No test on real processes failed without the fence's wait or without the handoff barrier.

## Cause

The recorder timed a page when it had read and decoded it. The promise is about the time at which its kernel received it.

## Fix

After each acknowledged removal, the recorder samples `tcpi_bytes_received` of every connection. A page with a byte beyond a sample arrived
after that acknowledgement, however late it is read. The check has no tolerance and no excuse for stalls, and now covers throttled readers.

`SO_TIMESTAMPNS` was the first plan. TCP merges the segments in a receive queue and keeps the latest timestamp, so a page that a stalled
reader has not read would get the time of the removal that follows it.

A stall of the recorder still delays the sample, and so can hide a page that is late by less than the stall. It cannot cause a violation.

## The earlier events

Their histories have no arrival times, so they cannot be judged again. Their kind was reproduced on a cluster without any fault, by stopping only
the recorder for 1.8 s in every 4 s. One run of 50 s each:

| Recorder and check | Pages | `fence` events |
| --- | --- | --- |
| The old recorder, with 250 ms and no excuse, as in run 1 | 8,583 | 3, in 2 pages |
| The kernel's counts, with no tolerance | 4,414 | 0 |

## What the exact check finds

One history each, of 30 to 70 s on three local nodes:

| Fault | Pages | `fence` events |
| --- | --- | --- |
| 20 pauses of nodes, of up to 3 s | 26,305 | 0 |
| 14 such pauses, and 6 kills of a lease watchdog | 18,533 | 0 |
| A proxy that holds each part of a pull's response for 200 ms | 5,759 | 31 |
| The same for 50 ms | 5,772 | 0 |
| `no-fence-wait.patch`, and 20 pauses | 16,258 | 0 |

The random load thus still misses a missing wait, presumably because its small pages are rarely half sent. The cases below force that race.

## Tests

| Test | Without the protection |
| --- | --- |
| `cases/answers/revoke_waits_for_fence` | With `no-fence-wait.patch`, 36,442 bytes arrived after the acknowledgement in three of its four scenarios. The fourth is a move, whose own wait that patch leaves. |
| `cases/answers/new_home_waits_for_barrier` | With `no-handoff-barrier.patch`, a lost team served an outdated copy as current, and the partition of a remaining one stopped serving. |
| `ArrivalTrackerTest`, `PullPromiseTest` | They check the samples of a stalled reader, and that a page is a violation from 1 ms after the acknowledgement. |
