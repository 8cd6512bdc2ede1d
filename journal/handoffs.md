# Handoffs in chunks

In 0.1.0, applying a reassignment loaded and encoded the patient on every replica, uncompressed and once for each gaining
team, into outboxes in memory. Every receiving replica decoded it on its state thread and folded it again. Moving 500
patients of 4.8 MB, or sharing 60 MiB with 64 teams, exhausted all heaps, again at each replay.
[The protocol](../docs/internals/protocol.md#handoffs) describes the replacement.

## Decisions

- **The announcement precedes the chunks.** With an ordered admission after the chunks, a recipient cannot tell a first
  chunk from a duplicate that arrives after a purge, and staged rows need their own garbage collection. The price is one
  more sequential commit for a move, and two when the home keeps the patient.
- **A former home evicts at once** and keeps the copy in the handoff. Its team then loses the patient even while the
  recipient is down. A sweep must therefore wait for pending handoffs.
- **Small patients take the same path.** Attaching their rows to the proposal would save that commit, but the rows would
  pass through two logs and the outbox, and a write that commits first would need the general path anyway.
- **Long rows stay in pieces** at the recipient, under their final keys, so adoption writes nothing twice.
- **The outbox budget is a constant** divided by the number of partitions, because applying a write depends on it.
  Leaders trim after an eighth of it, so that delivered messages do not use it up.

## Measurements

Three nodes with 2 GiB heaps, 64 partitions and no TLS shared three cores of a busy machine.

The wave moves 5,000 imported patients of about 23 KB among 64 teams, in batches. Each figure covers 20,000 moves; both
come from one run, after 20,000 moves of warm-up. The builds are the commit and its parent.

| | Before | After |
| --- | --- | --- |
| CPU-seconds of all nodes | 47.8, 55.3 | 30.0, 31.4 |
| Of those, on state threads | 17.2, 19.2 | 11.4, 11.7 |
| Elapsed seconds | 16.5, 19.6 | 10.8, 11.3 |

These single runs also include paged content.

| Case | Time | Slowest write of another team |
| --- | --- | --- |
| 500 patients of 4.8 MB move | | 0.17 s |
| 60 MiB, a ninth of it random text, goes to 64 teams | 11.5 s | 0.12 s |
| 60 MiB of random text goes to 8 teams | 9.7 s | 0.23 s |

## Moves

A move between two single teams took ten commits, of which eight ran in sequence. The target was four; it takes six, with five in sequence.
These are counts, and the CPU time of a wave was not measured.

| Commit | Why it could go |
| --- | --- |
| The old home's report | The new home's report implies it. |
| The activation, and its report | They order a new home's changes behind those that mirrors still await, and there is no mirror. |
| The completion of the fence | The old home's leader awaits the fence while the announcement travels. A new leader repeats it. |

The patient now takes no writes until that fence ends, which lasts up to 1.7 s after a replica has gone silent. The announcement and the end of the
handoff remain. Without the first, a chunk cannot be told from a late duplicate. The second is not awaited.

## Limits

- The patient takes no writes for the whole time in that table.
- The leader holds one export's compressed rows in memory, so a node can exceed its export budget by one patient.
- The announcement lists the keys of all held writes, and is decoded on the state thread.
- The outbox budget is checked before a write, which is then copied once for each mirror: up to 63 MiB above it.
  Imports pass through outboxes without waiting for the budget.
- The simulation's erasure scan cannot read a value that a chunk boundary splits. About three quarters of its handoffs
  have one chunk, and `HandoffTest` checks that no row remains of the others.
