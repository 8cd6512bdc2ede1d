# Writes that stay encoded

## Problem

In a full-size storm, the push step took 35 of the 42 s. Profiles of those machines were flat. On the state thread, applying entries took
27%, deciding 14% and the small commands between partitions about 20%. The largest leaves were first reads of objects: the strings of a
mutation, a `TreeMap` of teams, a member, a patient's copy. JSON took 2.4% of the process, and its garbage lay between the mutations.

The leader also applied its own objects, with members that the log omits. Nothing read those yet, but nothing prevented it.

**The targets are missed.** They were 58,000 queued and 9,500 single writes per server CPU-second. The last section has the figures.

All measurements are from a virtual machine whose other cores were busy, where equal runs differ by 30% or more.

## A binary push

The body uses `MutationCodec`, as the log did. Each mutation has a length, so a malformed one blocks no other.

| For each write of a push of 100, in three rounds of one thread | JSON | Binary |
| --- | --- | --- |
| Parsing and the response, µs | 2.18, 1.44, 2.03 | 0.46, 0.53, 0.58 |
| Allocation, bytes | 1,162 | 518 |
| Request; response, bytes | 242; 113 | 100; 3 |

In the servers, HTTP and its workers went from 5.0 and 4.9 µs for each queued write to 3.1 and 3.0.

A key can be repeated in the other encoding after a client's upgrade, so both must give the same bytes. The server therefore sorts fields and
rewrites values, and refuses unused bytes, which no purge would erase. `PlainOperations` only recognizes input that needs none of that. A test
corrupts bodies at random, and compares whatever is accepted with the JSON parser's result.

## One encoding by the leader

`DecidedWrites` has only what applying reads, and the leader applies it like a follower. A replica copies ranges of the entry to the segment.
It finds the copy by a hash, and confirms it by the content ID, which it reads anyway. It checks the membership only if that has changed since the decision.

One thread decided and applied writes to 60,000 patients on three replicas, without a network. The builds are the commit and its parent. The last two
pairs ran at the same time.

| µs for each write | Before | After |
| --- | --- | --- |
| Pushes of 100 | 7.3, 6.1, 5.5 | 5.5, 4.5, 3.3 |
| In the second pair: deciding; leader; successor; other follower | 2.16; 1.25; 1.82; 0.87 | 1.92; 0.62; 1.40; 0.55 |
| Single writes, six to an entry | 16.5, 15.7, 15.0 | 12.6, 8.1, 8.3 |
| Allocation; log, in bytes for pushes of 100 | 3,689; 97 | 2,548; 80 |

The commit also finds teams in a hash map, and shares one lookup of the copies between redaction and decision. Those were not measured alone.

## Small commands

Counters in a storm on 4 nodes gave these numbers for each bulk push of 73 writes, after subtracting the live load.

| Work | Count | Why it stays |
| --- | --- | --- |
| Deliveries to mirrors | 5.5 | Each goes between another pair of partitions. |
| Pushes forwarded to a home, or held there | 4.1 | Each has another home. |
| Reads of the user, with the listing of teams | 1.3 | A hold must read the user after the patient. |
| Reads of patients on another node | 0.2 | More with 12 nodes, where fewer directories are local |

They share log entries and frames already. At full size, 64 partitions have 4,096 pairs, and a pair has under two messages a second, so no delay fills a batch.

## Rejected

| Attempt | Result |
| --- | --- |
| Start the deliveries and forwards of bulk pushes every 100 ms on all nodes at once, so that their code is in the CPU cache | They took 18.8% of the state threads instead of 18.9%, in one pair of storms. |
| A successor applies a command's changes to its indexes together, after prefetching. The commit "Update a follower's views together" has it. | 10.6% of the state threads instead of 10.4% |
| Index tables outside the heap are read through one constant `MemorySegment` | No change in two runs |
| A probe of such a table locates each chunk once | No change in three runs |
| Hashing on the parser's thread | Not built. It is 1.4% of the state threads, and with shards only the total CPU time counts. |

## Together

These are the write loads of [the comparison with peers](past-results.md#peers), shortened, with three nodes and the generator on four cores. The builds alternated, and
all runs had zero violations. `87fe5d29` also has shards, the cache outside the heap, and other compaction.

| | `ec8facb` | `87fe5d29` |
| --- | --- | --- |
| Queued writes per CPU-second | 26,600, 23,500 | 19,400, 23,800 |
| Single writes per CPU-second | 7,400, 6,400 | 6,000, 5,900 |
| State threads, µs for each queued write | 14.9, 15.2 | 16.5, 15.9 |
| Of that, looking up copies, decoding and applying | 6.3, 5.7 | 4.8, 4.9 |
| Of that, patient indexes | 1.2, 1.1 | 2.7, 2.7 |
| Checkpoints and compaction, µs | 8.2, 8.6 | 17.6, 12.7 |

**The total has not improved.** Indexes outside the heap cost what the state threads saved, and storage cost more than HTTP saved. Keeping the
successor's indexes current is 10% of the state threads here, and 4.4% at full size. The miss has not been shown to be a hardware limit.
