# Who decides a write

## Problem

In release 0.1.0, every replica decided every write from a patient index in its heap, and kept every roster and directory there too.
Memory grew with the data, a missing index was read on the state thread, and a restart rebuilt all indexes before it could replay
at full speed.

## Options

Both keep rosters and directories in paged maps, and load a miss on a worker. Commit `57c0e86` has both, behind
`-Depochsync.decideAtApply=true`, and the next commit removes the switch.

- **Prefetch.** The log has the mutations. Each replica loads what an entry needs, and then decides it.
- **The leader decides.** The log has a decision for each mutation. Followers and replay only append.

The runs used `shift-change.yaml` at scale 0.125 with TLS, on three virtual machines with 4 cores for each server. Each started from
the same saved data, about 150 s after the servers. They are single runs, read from progress lines 2 s apart and stopped before the
check. The network limits the pulls on these machines, so the push step shows the difference.

| Seconds until 551,000 queued writes are acknowledged; until 99% of the tablets are current | Prefetch | The leader decides |
| --- | --- | --- |
| Heap of 6.5 GiB | 414,000 writes and 53% of the tablets after 60 s | 14; 35 |
| The same, one server killed after 3 s | 272,000 writes and 40% after 61 s | 23; 35 |
| Heap of 3.25 GiB | 367,000 writes and 50% after 60 s | 31; 36 |

Release 0.1.0 took 11 s and 33 s with 6.5 GiB, on three other machines of that type.

## Choice

The leader decides. With the same budget, a quarter of the memory pool, prefetching spreads the indexes over three times as many
patients. Its heap was at 5 of 6.5 GiB, and the collector paused it for 2.5 to 3.2 of the first 12 s, against 0.3 to 0.4 s. The probable
cause is that trimmed indexes sent most writes to whole patients; it was not profiled, and a larger budget was not tried. A long load
also blocks a whole partition when it precedes an entry, but only one command when it precedes a proposal.

Prefetching remains for what every replica still decides: entries of 0.1.0, releases of held writes and record purges.

## How a decision stays right

The leader's view of a patient runs ahead of the applied state, so that writes to one patient need not wait for each other's commits.
A decision names the number of journal entries that it assumes, and the applied index at which it was made. A revoke, purge,
release or lost proposal cancels the patient's earlier decisions on every replica alike, and those mutations are routed again.

- The count alone is not enough: a purge can take the position of a refused write, and the next decision would then seem to hold.
- If a canceled decision canceled newer ones, a patient with a write always in flight would never get one.
- **Bug:** a cancellation did not mark its page dirty, so a replica that evicted the page forgot it. The simulation found the divergence
  in 3 of 60 seeds, once a third of them had caches of a few kilobytes.

## Paged maps

A page has up to 64 consecutive keys, and only its first key stays in memory. That gives ordered scans and negative lookups without
a merge of stored and changed rows. Loading a whole team would have been simpler, but a random write would then cost the team's size.
A lookup that misses unwinds to the caller, which loads and repeats it, so the page planner and the queries stay sequential code.

## Failures

- The first build with 3.25 GiB had 48 full collections, and its storm had 205 of 5,000 tablets current after 66 s, on cores that other
  work shared. One node held 340,000 indexes, although it should have led about 125,000 patients. A replica that does not lead now
  gives up its indexes first, and all budgets come from one pool. The two changes were not measured separately.
- Successors keep indexes in spare memory, for 3.7% of the CPU of a queued write. The run with a killed server had them; none ran without.
- `IndexArena` is gone, because an evicted page must free its indexes. Its gain had never been measured alone.
- [push-cost.md](push-cost.md) shows that deciding once did not make a write cheaper: deciding was a small part of its cost.

## The steady state

`steady-state.yaml` at scale 0.125 loads 153 million writes. These runs used machines with 8 cores. None gave a storm to compare.

| Heap | Outcome |
| --- | --- |
| 3 GiB | 67 to 81 full collections by 57 million writes. Stopped. |
| 6.5 GiB, `96a7d21` | No full collection by 87 million writes, and 11 to 49 by 132 million. Then one node had used its 24 GB of disk, and writes stopped. |
| 12 GiB | Loaded in 1,039 s, with 19 to 20 GB of disk on each node |

The last full collections of the second run left 3.1 to 3.6 GiB live. The live data therefore fits, and G1 reclaims the old generation
more slowly than the load fills it. The next attempt should keep cached pages outside the heap, or reuse their arrays.
