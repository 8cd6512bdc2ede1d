# Team segments

## Problem

Release 0.2.0 bounded its replay by checkpointing often, and each checkpoint rewrote every changed patient, its roster page and
each changed feed's whole tail. At full size, checkpoints and compaction took 5 to 10 of 48 cores. The tails also stayed in memory
without a charge, so 130 notes in each of 2,000 teams ended every node.

## Design

A replica appends a change once, to its team's segment, where the feed's tail and the patient's journal both point to it. A checkpoint
stores the new bytes of each changed team. A flush does what every checkpoint did before, for one team, when the node's budget
needs its memory.

| Choice | Reason | Alternative, not built |
| --- | --- | --- |
| Segments are wholly in memory, and their rows are only read by a restart. | No load reads a segment from disk, and a pull never misses on the tail. The budget forces a flush instead of an eviction. | Cached segments need a miss path in every reader, and rows with chain heads. |
| A restart scans the records, and derives versions and chain heads from them. | A checkpoint writes nothing for each patient. | Stored chain heads make the restart shorter, and cost each checkpoint about one entry per write. |
| A roster page with unflushed patients stays in memory. | A flush needs it, and reads nothing then. A full roster cache forces flushes, as it forced checkpoints. | |
| The flush and the feed have separate positions in the segment. | Flushes for the roster cache would otherwise cut blocks of a few changes. A tail is cut early only if it has a quarter of the memory that must be released, or in a sweep. | One seal for both |
| The largest segment is flushed first. | That staggers the teams without a timer, and gives each row the most entries. | A fixed count of changes |
| Segment rows are not compressed. | They live for minutes. zstd was estimated to cost as much as compacting the bytes that it saves. | |
| Slabs are on the heap. | They are copied once, and workers read them without pins. | |

The rows of 0.2.0 stay valid. Only its tails move, into the segments, in the first checkpoint.

## Cost of a live write

A throwaway program appended writes with the reference value sizes to 16 partitions of 31 teams with 1,500 patients each, on RocksDB.
It checkpointed, flushed and synced as a node with a heap of 12 GiB does under 6,250 single writes/s. The store had 2 GB and was in the page cache, so a
full-size node pays more for reads and compaction. Both versions ran once, at the same time, on four shared cores. The figures are for one replica.

| For each write | Before, third million | Segments, fifth to eighth million |
| --- | --- | --- |
| Appending, µs | 1.6 | 1.1 to 1.2 |
| Checkpoints and flushes, µs | 16.2 | 3.0 to 3.3 |
| Of that, on the state thread | 1.8 | 0.06 to 0.10 |
| RocksDB's threads, µs | 10.3 | 2.3 to 5.7 |
| Puts and deletes | 1.08 | 0.11 to 0.18 |
| Bytes in batches | 566 | 225 to 238 |
| Of those: tails or segments; patients; roster pages; blocks | 309; 117; 113; 26 | 124; 85; 2; 20 |
| Bytes written to files | 2,105 | 860 to 1,590 |

Neither run was long enough to merge the journal rows of most patients. The right column includes two further changes, whose gains in CPU time were not measured alone:

- **One sync for each replay bound,** after a checkpoint of every partition, instead of three. Each sync adds a level-0 file, and eight of
  those are merged with the whole base level, so their number matters more than their size.
- **Short forms for applied and mirrored entries,** which leave out about 40 bytes that the change's row has or that pack.

| Other costs | Before | Segments |
| --- | --- | --- |
| Loading 16 partitions on four threads, with 480 MB of segments | 1.0 s | 2.9 to 4.6 s, which includes all roster pages |
| Cold load of a patient | 52 to 72 µs, with 4 writes per patient | 77 to 101 µs, with 11 writes per patient |

The histories differ, so the second row shows only that a chain is not much slower than rows. A chain is in memory and needs no seek.

## Wrong guesses

- **Queued writes were expected to become much cheaper.** Under bulk load, 0.2.0 already checkpointed only when its budget was full. Loading the
  backlog of `shift-change.yaml` at scale 0.016 took 15.0 µs per write on the maintenance threads of three nodes before, 14.1 µs with segments, and 12.4 µs with
  the short forms. Other changes landed between these single runs. The nodes wrote 3.9, 4.6 and 4.1 GB each, because segment rows come on top.
  A third of that time encodes journal rows, and a quarter blocks. The gain is under live load, and in a storm that fits in the free third of the budget.
- **Compaction did not shrink with the rows.** It still writes five times the batches. Segment rows fill about the whole base level, and are
  rewritten there until they are deleted. Blob files or a column family of their own would avoid that, but complicate erasure. They now have [a key range of their own](compaction.md).

## Memory that grew with the data

All runs had three nodes with heaps of 384 MiB, which each of these shapes had exhausted.

| Shape | Cause | Change | Result |
| --- | --- | --- | --- |
| 180 notes in each of 2,000 teams | Uncharged tails | Segments | All applied |
| 1,000,000 held writes of 64 patients | The roster listed each. | It has totals, and a worker lists them from the ledger. A paged map of held writes would have needed a migration. | All held; another team's slowest write took 0.17 s |
| A patient of 1.5 MB, moved and pulled 600 times | Each cached image retained the pieces of its handoff. | Images read pieces through a list that the checkpoint empties. | Completes |
| 2,000,000 purged records of 200 patients | Feed filters and unerased purges had every ID, and 64 patients shared a page. | IDs are read from the store, and pages split by bytes. | 249 MB live |
| The same | The keys of cached states retained evicted copies. | A key is an empty object. | 103 MB live |

Patient indexes, roster pages and images remain objects on the heap. The collector's threads had 5% of the samples of a storm at scale 0.016, too small a heap to judge
a move outside it.
