# The load generator

## Problem

The full storm delivers 1.25 billion changes, and the goal is 15 s. Every answer must be checked, by a generator that
does not become the bottleneck, runs on many machines, and takes nothing that the server says on trust. A model that
stored the 90 million records and 272 million writes would hold 58 GB.

Figures are single runs on a busy 32-core AMD EPYC virtual machine; [baseline.md](baseline.md) has the conditions.
Rejected options were judged by reasoning and were not built.

## Checking

| Option | Work during the storm | Verdict |
| --- | --- | --- |
| A real client with its store for each tablet | Decompress, decode and store every copy | 40,000 copies of about 64,000 records do not fit. |
| Decode each page on arrival and keep versions | Decompress and decode every copy | Costs more than the server, which sends shared bytes. A change can also arrive before its acknowledgement, so it cannot be judged yet. |
| Check a sample of tablets | Small | Misses the one skipped change that matters. |
| **Hash each frame, log its number, and check after the run** | One copy and two CRCs | Chosen. |

Each distinct frame is decoded once, after the storm if memory allows, and reduced to about 10 bytes per change. The checker
compares it with the model once. It then replays every tablet's log through the client library's `PageApplier`, with one
integer per patient as the store. At scale 0.125, 249 million delivered changes came from 139,474 distinct frames. Hashing and
registering frames took 1.4 CPU-seconds in a storm of 7.5 GB, and the check took 72 s on 2 cores. At scale 0.05 it took
8.8 s on 8.

The price: a violation is reported at the end, and a simulated tablet does not repair a gap.

## The model

Values are functions of the seed and a write's ID, so the model stores 4 bytes for each backlog write and derives the rest
again. Within a backlog slice, a patient is written by one author in one order, and not at all if an access operation
targets it. Each version is therefore known before it is acknowledged. Queued and live writes race, so their order comes
from their acknowledged versions, which must be dense, unique and consistent with real time.

An access operation takes effect at an unknown instant between its request and its acknowledgement. The checker requires
data only if access was certain during a whole request, and forbids it only if access was impossible.

## Many machines

Every process derives the whole plan and keeps its teams' part, so loading needs only barriers. After the run, each team's
logs go to the process that owns the team. Clocks are compared with process 0's before and after the run, and twice the largest
error or drift is the checker's tolerance: 0.08 ms for 4 processes on loopback.

Deriving the plan for scale 1 took 158 s on one thread, and left 456 MB for one of 12 shards. It overlaps with loading,
but caps loading at 1.7 million writes/s however many generators there are.

A process may be limited to 20,000 file descriptors. With one connection for each live tablet, scale 0.125 would need
about 19,000 in the generator, and scale 1 would need 25,000 on each of 6 servers. Live writes and polls therefore share
connections. This omits the servers' memory for idle connections, which `all-following.yaml` does exercise.

## Isolating a node without a firewall

A firewall rule needs privileges, and a fault switch in the server would be test code in production. Nodes instead advertise
the ports of a proxy. On loopback all connections have the same source address, so the proxy finds the connecting node by
the socket's inode in `/proc`.

The proxy first ran on the generator's virtual threads. Without a majority, the open-loop load piles up calls, and the proxy waited behind them.
Two of three nodes were isolated for 60 s, under 1,500 writes/s from a generator with one core. Both rows are one run of release 0.4.0, and differ only in the proxy's classes.

| Proxy | After the fault's end |
| --- | --- |
| In the generator | One node was never ready again, and no write succeeded in the remaining 180 s. |
| Its own unpinned process, which reads the socket table once for each connection | All nodes were ready within a second, and the storm ended 11 s later. |

## Where the generator's time goes

At scale 0.05 without TLS, it used 8.9 CPU-seconds against the servers' 68, and its event loops lagged by 10 ms at p99.

At scale 0.125 with TLS, **two cores were not enough**. Both were busy for the first 8 s, the loops lagged by up to 4 s,
and the servers used only 3.7 of their 6 cores meanwhile. A sampling profile of the 63 s storm has 64 CPU-seconds:

| Work | CPU seconds |
| --- | --- |
| Waking and parking threads | 8.8 |
| BoringSSL, handshakes and decryption together | 8.5 |
| JIT compilation, some of which attaching the profiler may have caused | 8.2 |
| Socket sends and receives | 7.1 |
| Hashing and registering frames | 1.4 |
| Splitting frames | 1.2 |
| Certificate verification | 1.1 |

The design minimized the cost per byte, and that guess about the bottleneck was wrong. Bytes are cheap. The burst of 5,000
connections is not, and neither is the live load, which takes 0.8 cores at 3,125 writes/s because each write passes
between threads three times. Two remedies remain untried: sending live writes from the event loop, and exercising the
connection path before the storm.

## Slow generator machines

With 20 generators, each has 5% of the tablets, so one slow machine sets the p99. The report therefore has each process's own latencies, and its machine's idle and stolen cores.

These are profiles of one process with 2,000 storm tablets, at scale 0.05 with 30 million records and 36 hours of backlog. Each column is one run on a shared machine.

| In the first 6 s | Before | With the servers' limits for traps and inlining | Also with open connections for polls |
| --- | --- | --- | --- |
| CPU s | 8.0 | 7.4 | 6.7 |
| Of that, the optimizing compiler | 1.7 | 1.0 | 0.8 |
| p99 of a poll's team listing, ms | 556 | 1,168 | 108 |
| p99 of the whole poll, ms | 1,048 | 2,011 | 1,082 |

The rest is flat: handshakes and the kernel have about a seventh each. Frames are already decoded after the storm. The whole poll did not improve, probably because these teams of 500 patients make catch-ups of many polls.

Planning one of 40 shares of `fleet-reconnect.yaml` takes 124 CPU s and 432 MB. The largest share has 8,513 tablets.

## Bugs

| Bug | How it was found | Fix |
| --- | --- | --- |
| The checker hashed a change's bytes, but the server sorts a mutation's fields. | The first run reported 16,347 `wrong_change` violations, and each one inspected was a create with equal fields. | The hash ignores the order of fields, as JSON does. `acceptsFieldsInAnotherOrder` tests it. |
| The saturation warning used mean CPU use, which hid a saturated start. | The run at scale 0.125 was 63% busy and had no warning, with a loop lag of 2.8 s at p99. | The report also warns about lag. |
