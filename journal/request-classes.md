# Where pulls wait, and why cores are idle

## Problem

In the full-size storm of 0.4.0, the poll of an online tablet had a p99 of 11.4 s. From 15 s on, 8 of 48 cores were idle while 22,000 pulls
were open, and the servers sent under half of what their links carry.

## Question for separate machines

In which queue do polls and catch-ups wait: for a handshake, the state thread, memory, a build or the egress window? On loopback the egress window
never fills, and no tunnel competes for the cores, so one machine cannot tell. Three servers and five generators at scale 0.25 have the full load per node.

## Method

Three servers with 4 cores, 16 partitions and heaps of 6 GiB ran `shift-change.yaml` at scale 0.25 with seed 921 and TLS. All runs but F started from saved data, 60 to 70 s after
the servers. Each row is one run with zero violations. The hypervisor took up to 60% of single generator machines, so **differences of 3 s are noise**.
Runs A to E had temporary counters for each stage of a page. They precede stored states and spans. F to L have both, F with idle folds, and none has the JIT warm-up.

## Where pages waited

In run A, a page waited under 10 ms for the state thread, and never for memory. Builds took 5 to 70 ms. **From 12 s on, the mean wait for the egress window was 1 to 2.5 s
a page**, while 2 to 2.5 of 12 cores were idle, and up to 5 in run E. Each HTTP thread could have 1 MiB unacknowledged. A round trip through two busy tunnels takes about 10 ms, which gives
the 200 MB/s that each server sent. Readers on a slow machine also held the window against all others. A poll overtook the queue only with at most 128 KiB, and after the queued
writes of its team most have more.

## Runs

| Run | Change | Catch-up p50; p99, s | Poll p99, s | Live write p99, ms | Idle CPU s until the p99 |
| --- | --- | --- | --- | --- | --- |
| A, E | None | 12.8; 22.6 and 11.1; 22.3 | 11.1 and 11.3 | 335 and 286 | 35 and 60 |
| B | A window of 4 MiB; pulls of up to 8,192 changes go first | 9.4; **17.5** | 3.3 | 440 | 9 |
| C | As B, with 16,384 changes, the newest handshake first half of the time, and the window polled every 2 ms | 9.0; 18.1 | 3.4 | 481 | 10 |
| D | As C, with 8,192 changes, and batching of 10 instead of 5 ms | 8.9; 22.6 | 4.7 | 535 | 21 |
| F | Page classes, a window by rate, and polls on the generator's own event loops; directly after loading | 10.3; 16.9 | 1.6 | **5,534** | 29 |
| G, I | The same after a restart | 10.6; **39.7** and 9.4; **39.5** | 13.1 and 14.9 | 3,600 and 2,548 | 94 and 90 |
| H | As G, with the window of 1 MiB | 11.3; 21.4 | 1.9 | 513 | 20 |
| K | As G, with 1 MiB for each address, and a sixth of the thread for pages while handshakes wait | 9.4; 23.5 | 1.1 | 2,454 | 25 |
| L | As K, and an address's bytes count for up to 1 s. **Kept.** | 11.1; 21.7 | **0.97** | 465 | 22 |

From G on, one generator machine could not receive its share, and its tablets set the p99. Those runs show what each design does to a slow shared link, and not how fast it is
without one. [time-profile.md](time-profile.md) has the kept design at full size. H against A is the gain of the classes by themselves, together with the generator's change.

## Decisions

- **The class follows the backlog, relative to the team's size.** A poll lacks about two changes a patient, and a catch-up at least four. The cursor's age would be simpler, but each page has
  a new cursor. Ordering all pulls by size would leave the largest without a byte until their timeouts.
- **The window is the bytes of 25 ms.** A fixed 4 MiB would be 67 ms of queue on a link of 1 Gbit/s with two threads.
- **One address gets the former window.** Behind a proxy, and on loopback, nothing changes.
- **Polls have their own event loops in the generator,** as live writes have. They had waited for other tablets' downloads, whose loops lagged by 0.2 to 0.6 s. Earlier figures of polls include that.

## Failures and wrong guesses

- **The state thread's bulk queue was the suspect,** because each page passes it twice. It was nearly empty.
- **A window by rate alone collapsed the slow generator** (G, I). Bytes stop counting after 100 ms, so that stalled readers delay nobody. A slow link thus got ever more, until the fence reset
  its pages: 266 and 385 retries without a response. A limit for each address was not enough while it had the same expiry (K).
- **Alternating single pages and handshake flights starved the handshakes.** A slice takes as long as a whole handshake, and the tablet's pushes wait for that. Connecting had a p99 of 6 to 13 s
  in F to I, against 2.3 to 3.2 s before and 3.5 to 4.3 s with the kept share.
- Longer batching lengthened the push step from 10 to 14 s (D). Starting the newest handshake first showed no gain (C). It stays, because the libraries' polls often need a new connection, which the generator's rarely do.

## A window of 75 ms

With the 25 ms, full-size storms still had 9,000 to 12,000 open pulls at 2 GB/s, beside 7 idle cores. The window grows only while a round trip is shorter than that time, and one through two busy tunnels is not.
Each row is one run at full size with zero violations, after a restart. **They are not a controlled comparison:** the builds and the machines differ, and only the last has the counter `epochsync_egress_wait_seconds_total`.

| Window; for each address | Run | Catch-up p99, s | Pull step p50, s | Most open pulls | Most GB/s | Live write p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| 25 ms; 1 MiB | `6320834c`, directly after loading instead | 21.5 | 2.6 | 11,217 | 2.4 | 0.53 |
| 25 ms; 1 MiB | `6ac2204d`, one server cut off | 26.7 | 3.9 | 12,867 | 1.9 | 1.4 |
| 75 ms; 2 MiB | `130731e0` | 17.8 | 1.4 | 6,406 | 2.6 | 0.90 |

In the last run, about one of the 24 HTTP threads waited for its window. The median generator's live writes had a p99 of 0.46 s, but four slow generators had 0.8 to 2.5 s.
That resembles run K, so **the 75 ms were kept and the 2 MiB were not.** On a full link of its own, a node now queues up to 50 ms more ahead of live writes.

## Left

In the first 4 s, the generators are 85 to 95% busy with handshakes and compiling, and a poll on a new connection waits for the storm's handshakes. That sets the polls' p99 now.
Thread priorities are still niceness.
