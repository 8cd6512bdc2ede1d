# The JIT compilers in a storm

## Problem

At full size, directly after twelve minutes of loading, the compilers took 53 of the storm's 598 CPU-seconds. To see why, the
servers ran with `-Xlog:jit+compilation=debug,deoptimization=debug` at scale 0.03, with TLS, 16 partitions and one core each.
Loading had made C2 compile about 3,700 methods. These counts are those of each of three nodes, between time 0 and the last catch-up.

| | Release 0.4.0 |
| --- | --- |
| C2 compilations: first; repeated | 114 to 145; 81 to 103 |
| Methods that a trap made not entrant | 109 to 131 |
| Traps: a branch that had never been taken; a new type; a class that was not initialized | 69 to 82; 21 to 35; 5 to 7 |
| C2, CPU s | About 3 |

So the cost is per process, and not per tablet. Loading uses neither `after`, held writes nor new connections, and the first queued write
discards the compiled code of the whole write path: `Mutation.estimateBytes`, `WriteRules`, `PushDecider` and the type switches. That code then runs in the interpreter,
while the compilers wait at niceness 16.

Two defaults of the JVM also undo what an earlier storm has gained:

- It unloads code that has not run for a while. `-Xlog:codecache` showed a "cold timeout" of 4 to 14 minutes, and a storm's code runs once a day. `NmethodSweepActivity=0` keeps it. The code cache was 11% full.
- It drops a queued compilation whose method has not run for 50 ms, which is the state of every queue at the end of a burst. `TieredCompileTaskTimeout` keeps them.

In one pair of runs with an incomplete warm-up, the two options lowered the storm's C2 compilations from 96 to 151 to 64 to 121. No run was long enough to measure the first alone.

## The warm-up

`JitWarmUp` runs four storms of 900 tablets against three nodes in the real node's JVM. They are production `Node`s, with RocksDB, the log, TLS and sockets.

| Choice | Reason |
| --- | --- |
| Real sockets and stores, not the simulation's | A call site that has seen a simulated implementation keeps it in its type profile, and the first real call traps. |
| The load is the benchmark's, in a second process | It already does what the client libraries do. In the node's JVM, it would use the heap, double the compilers' work and change the profiles of Netty and the collections. |
| The pools of a heap of 48 MiB | Evictions, loads and flushes then happen with 8,000 records. |
| It starts when the node has been ready and calm for 3 s, and yields to load | It cannot delay a vote or the return to service. It therefore does nothing for a storm that directly follows a restart. |
| Files in `/dev/shm` | A full data disk does not matter, and no sync competes with the log's. The generator deletes them when its input ends, which covers a kill of the node. |
| One thread group | Every descendant inherits it, which lowers its priority, filters its log, and keeps it out of the real node's CPU pressure. |
| Off by default on loopback | Tests, cases and `epochsync dev` start hundreds of nodes, and need no setting. `epochsync bench` turns it on. |

### Directly after loading

These runs have the setup above and 36 hours of backlog. Each is one run with zero violations, and has a range over its nodes.
The machine was busy and the generator's core was saturated, so only the counts are comparable.

| | Warm-up | C2 compilations in the storm | Methods made not entrant |
| --- | --- | --- | --- |
| None | | 181 to 214 | 104 to 121 |
| A part of one round | 90 s | 96 to 151 | 11 to 48 |
| **Four rounds, and both options; two nodes** | 105 s | 55 and 74 | 5 and 20 |
| The same in a later build, with the compilers at niceness 5 | 112 s | 54 to 78 | 2 to 16 |

The warm-up's time is that of three nodes on four shared cores. In the last run, the compilers took 2.0 of the storm's 40 CPU-seconds until the p99. In the first, they took
0.46 of 2.48 cores until the last catch-up. No shorter catch-up has been shown: the builds differ in other changes too.

One node with a heap of 384 MiB and a full data disk completed its warm-up in 72 s on four cores, without a full collection. It used 146 CPU-seconds
besides the generator's, up to 174 MB of heap after marking, 880 MB of resident memory and 58 MB of files.

## Directly after a restart

No warm-up helps a storm that starts six seconds after the processes: a JVM needs 40 CPU-seconds or more of C2. In such a run, C1 had run for 3.5 s and waited
for a core for 104 s, because both compilers had niceness 16. The node therefore interpreted much of its code.

The first row is a storm 10 s after a restart of three nodes with one core each, at scale 0.03, run once. The second is one node on one core that replays its log after a kill,
in four rounds in which all variants ran at once. The machine's load average was 50 to 125 on 32 cores, so the first row is weak evidence.

| Niceness of the compilers | 16 | **5** | 0 | C1 at 0, C2 at 16 | 16, with an AOT cache |
| --- | --- | --- | --- | --- | --- |
| Catch-up p99; compilers' CPU, s | 98; 15 | 71; 58 | 115; 130 | | |
| Ready after, s | 18.1, 19.9, 21.3, 22.9 | 15.7, 18.0, 19.0, 21.5 | | 14.3, 16.8, 17.3, 20.4 | 30.4, 42.6, 44.7, 46.0 |

The first run had one violation, a catch-up beyond the timeout of 100 s that was set for it. The others had none.

- The niceness is now 5. A priority for C1 alone was slightly faster, but the JVM has no option for it, and C2 would still starve.
- The AOT cache had 77 MB, and was trained on the same replay. It doubled the time, for a reason that was not found. On two cores, an earlier comparison
  had shown a storm's CPU time falling from 16.6 to 12.7 s, with overlapping ranges. It also needs a training run for each build and JDK, so it is not used.
- A comparison of these options with two cores a node on an idle machine exceeded its time limit, and gave no figures. This storm remains many times slower than a warm one.

### An AOT cache with profiles, and other attempts

Three servers with one core each were killed 10 s before a storm at scale 0.04, and started 4 s later. Each figure is one run with zero violations on a busy machine. The cache had 99 MB, and was trained by the warm-up in about 80 s.

| Variant | Catch-up p99, s | The last node was ready after, s | Compilers' share of the CPU |
| --- | --- | --- | --- |
| **Unchanged. Kept.** | 23.1, 26.1, 34.4 | 30, 34, 43 | 37 to 40% |
| Replicas load their state without niceness | 36.9, 37.0, 40.0 | 39, 15, 14 | 33 to 35% |
| That, and C2 at niceness 19 | 41.2 | 18 | 11% |
| That, and the AOT cache | 46.6 | 41 | 32% |

- **The cache does not replace the warm-up.** JDK 25 stores classes and profiles, but no compiled code, so the compilers have the same work. The node listened after 4.5 to 5 s with and without it.
- **Loading without niceness** halved the time to readiness in an idle cluster, from 20 to 10 s. In the storm, however, running nodes were then judged down for 2 to 3 s at a time, twice as many leaders started, and the workers loaded their indexes again.
  A heartbeat passes the `LIVE` queue about five times, behind the live writes of the outage, which is the probable cause. The change was reverted; try it again once heartbeats have the class `CONSENSUS`.
- With C1 alone, a storm 15 s after readiness took 3.5 instead of 5.0 s, and 10.8 instead of 16.0 CPU s. HotSpot cannot turn C2 on later.

So `restart-all.yaml` still misses twice the healthy p99 plus 5 s on one core. The profile of the first 38 s has the compilers at 36%, HTTP threads at 17%, the state thread at 15%, workers at 14%, mostly for indexes, and the JVM's start at 7%.

## One core without a warm-up

A machine with 4 GiB omits the warm-up, and its compilers then take [a quarter of the process](many-machines.md) in the first storm. **No option helped both that storm and one after a restart,** so the JVM's options are unchanged.
Only the niceness of the replicas' loads has [changed](rolling-restart.md).

These runs of `restart-all.yaml` have scale 0.025, TLS, 16 partitions, no warm-up, and one core and 2 GiB for each of three servers. They alternated on a shared machine, and had zero violations.

| | `c9bbec8d` | **Loads without niceness** | That, with C1 alone |
| --- | --- | --- | --- |
| With the restart: catch-up p99, s | 37.6 | 19.8, 23.6 | 16.0, 15.6 |
| The last node was ready after, s | 39 | 16, 13 | 12, 22 |
| CPU s until the p99; the compilers' part | 108; 43 | 57; 21 and 67; 24 | 47; 6 and 44; 5 |
| Nodes that were judged down | 0 | 0, 0 | 3, 3 |
| Without the restart: catch-up p99, s | | 1.57, 1.60 | 1.31, 2.29 |
| CPU s of the state threads; of the compilers | | 1.1; 1.7 and 1.2; 1.7 | 1.4; 0.3 and 2.3; 0.4 |
| Loading the backlog, s | 33 | 23, 26, 28, 23 | 28, 30, 41, 27 |

The first column also lacks other changes of this release. **`restart-all.yaml` still misses twice the healthy p99 plus 5 s,** which is 8.2 s here. The storm starts 6 s after the processes, and they need 5 s to listen.

C1 alone was built as the launcher's default for one core, and dropped. It shortens a cold storm by a quarter, but every later one and every import would be slower.

Each of these ran once, about 15 s after saved nodes began to listen, at scale 0.03. Runs on this machine can differ by more than the first four rows do.

| Options | Catch-up p99, s | CPU s; the compilers' part |
| --- | --- | --- |
| **Unchanged** | 9.1 | 27; 11 |
| C2's thresholds times six | 8.7 | 26; 9 |
| Less inlining and five rounds of loop optimizations | 9.1 | 28; 11 |
| C1 alone | 7.6 | 20; 3 |
| No profiling while C2 has a queue | 15.5 | 47; 19 |
| Both compilers at niceness 7 | 15.6 | 47; 8 |

- **A smaller warm-up was not built.** Its generator has 400 MB, and the node stays 300 MB larger, which 4 GiB do not leave beside a full heap and cache. It could not help after a restart either.
- A comparison of six variants on an idle machine gave no figures, because loading took 165 s of its timeout of 200 s.
- `JitWarmUpIT` took up to 431 s, because the warm-up's niceness left it little CPU time beside other tests. Without that niceness, its longest test took 58 s at a load average of 23 to 35.

## Failures

- **23 of 30 servers with 4 GiB ran out of memory.** With `AlwaysPreTouch`, the heap and the cache took 2.9 GB before the warm-up, whose check counted only the used part of the cache. Each of up to ten interrupted attempts also
  touched three private caches, which only a marking cycle frees. The check now counts the whole cache and needs 1.5 GiB, so such a machine omits the warm-up. There are three attempts, and private caches are not touched.
- The first workload had 1,500 tablets, and its live load ran until the last was current. With three nodes warming up on four cores, the open-loop load piled up, and the generator
  exited after 85 s, probably out of heap. A round now has a fixed number of requests.
- The first version found free ports, closed them, and let the nodes bind them. On a busy machine, an outgoing connection took one within the first twenty rounds. A bound socket now keeps each port.
- **Wrong guess:** the 5 s in which a local storm made no progress were blamed on the [accept queue](http-server.md#connections). They remained after its fix, because the generator's one core was saturated.

## Left

- Tokens are signed with a shared secret, so the verification of a JWKS key is compiled only by real tablets. JSON pulls and following tablets are not in the workload either.
- The servers' peak resident memory was 2,440 to 2,640 MiB with the warm-up, against 2,090 to 2,270 without. Directly after one warm-up, `System.trim_native_heap` returned 126 MiB and a collection
  about 160 more. The node now trims after its warm-up, which returned 66 of 1,004 MiB in one run with a heap of 700 MiB. It does not collect, because a loaded node's heap reaches its limit anyway.
- The last run's live write p99 was 5 s, against 0.1 to 0.2 s in the others. Its generator's live loops lagged by 1.8 s, and the compilers used at most 0.3 cores, but the run was not repeated.
- The generator takes about as much CPU time as the private nodes. Its profile is flat, with a quarter in TLS.
