# The consensus library

## Problem

A node with 2 cores runs up to 64 Raft groups at 25,000 writes/s, and needs most of its CPU for the storm. The
same code has to run in a deterministic simulation.

## Options

Measured before the project had code: three JVMs on 2 vCPUs each, 64 groups, real syncs, 25,000 writes/s of
200 B, batched into one entry per group every 10 ms.

| | MicroRaft 0.9, one event loop | MicroRaft, thread per group | SOFAJRaft 1.4.1 | Ratis 3.3.1 |
| --- | --- | --- | --- | --- |
| Cores per node | 0.20 to 0.22 | 0.87 | 1.85 to 1.89 | 1.83 to 1.85 |
| p50 / p99, ms | 7 / 16 to 24 | 8 / 22 | 21 to 28 / 47 to 69 | 39 to 62 / 113 to 162 |
| Cores, one entry per write | 0.48 | 1.58 | 1.95 | rate not reached |
| Threads | 22 | 86 | about 900 | 520 |
| SIGKILL until every group commits | 0.7 to 0.8 s | | 1.9 to 2.1 s | 2.6 to 3.3 s |
| Runs in a simulation | yes | | no | no |

Aeron Cluster (one log per cluster), Kafka's quorum (tied to Kafka's formats) and jgroups-raft (a thread and a
log per group) were rejected without measurement. MicroRaft won on cost and on simulation.

## Its defects

Fuzzing found five. With random membership changes the unmodified library diverged in 31 of 6,000 seeds, with
only M1 mitigated in 26, with only M2 in 3, and with both in 0 of 20,000. The other libraries were not fuzzed.

| | Defect | Mitigation (package `consensus.mitigation`) |
| --- | --- | --- |
| M1 | 2 of 4 voters commit an entry. | `CommitQuorumPatch` replaces one method as the class is defined, and checks the result. |
| M2 | A candidate whose log holds its own removal counts its own vote. | `VoteQuorum` counts the votes. |
| M3 | Pre-votes never raise a term, so a connected majority can elect nobody. | `TermAdoption`: every message carries the sender's actual term. |
| M4 | A forced snapshot corrupts the in-memory log, and leaves entries in it anyway. | `PayloadHandle`: the library never keeps a payload. |
| M5 | `nextIndex` goes back by one entry per round trip. | `NextIndexHint`: a rejection names the index to try. |

Each mitigation was removed in turn, and its test in `MitigationTest` failed.

The first plan for M2 was to stop such a replica from campaigning. That can deadlock, because it may hold the
only log that can win. The first plan for M4 was to pad the log with empty entries up to the next automatic
snapshot; handles made that unnecessary.

## How much of the library runs

The plan was to drive its public API with a scaled clock. Its source showed limits that settings cannot lift:
one request in flight per follower, batches bounded by count and not by bytes, catch-up only from the heap,
synchronous snapshots, a blocking flush, and a state machine exception that skips the entry.

`RaftCore` therefore calls it as a synchronous state machine. The library decides votes, log matching, the commit
index and membership changes. Timers, flow control, ReadIndex, applying and snapshot transfer are this project's.
The cost is a dependency on internal classes, so the version is pinned. The public-API variant was not built
beyond the benchmark above.

## Failover

Followers time out after 1 s on a clock that stops while their own loop is stalled. A refused connection skips
the timeout. Voters campaign in an order that differs per group, and of two simultaneous pre-votes one withdraws.

Real processes with TLS under `every-fault.yaml` at scale 0.01, with three servers and the generator on 4 busy vCPUs. The time
runs from the fault until the last of about 22 groups has a leader that takes writes.

| Fault | Time |
| --- | --- |
| SIGSTOP | 1.17 s |
| Network isolation | 1.08 s |
| SIGKILL, peers behind the benchmark's proxy | 1.32 s and 1.15 s; 1.31 s after the proxy fix below |
| SIGKILL, direct connections (`server-lost.yaml`): at the peak of the storm, and after it | 1.43 s and 0.68 s |

Neither run had an election apart from the faults and the balancer's transfers.

`ReplicationBenchmark` alone, at 25,000 entries/s, failed over 0.29, 0.47 and 0.26 s after a SIGKILL. The killed
process's sockets stayed open for 0.11, 0.24 and 0.06 s of that: with a default heap, a pre-touched 1 GiB heap, and
that heap on huge pages. The election took about 0.2 s each time. The kernel seems to free a process's memory before
it closes its sockets, which would explain why a full server on overloaded cores gains little from the refusal.

## Catching up

Real processes at scale 0.01, with every answer checked and no violation. A node that was down for 90 s caught up
from the log, and was ready 25 s after it began to listen. A node that was wiped while an erasure compacted the other logs
returned by snapshots under load, and was ready 16 s after it began to listen.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| With every disk full, leadership circled until the votes had used the last bytes, and reads stopped too. | `DiskFaultTest` | Hand over only after 2 s, to a voter whose heartbeat response shows space. |
| Leaders were moved to a restarted node that was still replaying its log. Writes stalled for 12 s. | Real processes | "Caught up" includes the applied index. |
| Such a node could also win an election. | Reasoning from the previous bug; `ReplicationTest` | It hands over after 0.4 s. Delaying its campaign is not enough, because it may have the longest log. |
| A killed peer behind a TCP proxy was not recognized, because the proxy accepts the connection. | The failover times above | A connection that closes during the handshake counts as refused. One run showed no gain. |

## The module alone

These runs preceded release 0.1.0. `ReplicationBenchmark` measures this module alone, with real sockets and syncs, no TLS and a trivial state machine:

```sh
./mvnw -q test-compile dependency:build-classpath -pl consensus -Dmdep.outputFile=target/classpath
classpath=consensus/target/classes:consensus/target/test-classes:$(cat consensus/target/classpath)
data=$(mktemp -d)
for node in 0 1 2; do   # first port, directory, groups, entries/s, payload bytes, seconds
  java -Xmx1g -Dlogback.configurationFile=consensus/src/test/config/logback.xml -cp "$classpath" \
    io.epochsync.consensus.raft.ReplicationBenchmark $node 10100 "$data" 64 25000 300 5 &
done; wait; rm -r "$data"
```

Three processes shared 4 vCPUs and one disk of an AMD EPYC virtual machine that other work kept overloaded, so
the figures are noisy.

| Load on 64 groups | Cores per node | p50 | p99 |
| --- | --- | --- | --- |
| Idle (1 run) | 0.03 | | |
| 25,000 entries/s of 300 B (3 runs) | 0.32 to 0.47 | 6.3 to 7.1 ms | 24 to 44 ms |
| 1,500 entries/s of 64 KiB (1 run) | 0.55 to 0.58 | 11 ms | 50 to 79 ms |
