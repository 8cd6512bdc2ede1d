# Restart time

## Problem

A killed node must serve within seconds, whatever the amount of data. It read 1 GiB of log, and replayed everything
since its last flush, which only the deletion of a log file or a full memtable forced.

## Costs

CPU profiles of single starts with the data of `shift-change.yaml` at scale 0.02, 64 partitions and TLS. Other load on
the machine changed the cost of the same step by up to a factor of two.

| Step | Before, CPU s | Change | After, CPU s |
| --- | --- | --- | --- |
| Reading the log | 3.2, of which 2.3 faulted in a new array for each file | 256 MiB of log, and one buffer | 0.4 to 0.5 |
| Building the command line | 0.8 | `server` builds no other subcommand | Not measured alone |
| Replay | Up to the checkpoint budget | The replay bound | 1.7, with about 45 s of missed writes |
| Warmers, in the first 13 s | 4.6 | None | |
| TLS setup | 1.3 | None | |
| `Partition.load` | 0.5 to 0.9 | None | |
| Opening RocksDB | 0.25 | None | |

The main thread uses 2 to 4 s before the log is read, mostly to load classes and in the interpreter. An ahead-of-time
cache is the next step. It needs a training run with the exact JDK, and was not tried.

## The replay bound

Each partition counts a cost for every applied entry. Without bulk load, `CheckpointScheduler` checkpoints the
partition with the highest cost when the node's sum passes two thirds of the bound. It syncs all partitions with one
flush when unsynced checkpoints pass one third. A smaller log alone would bound the replay too, but it would force
checkpoints in a storm.

A first version counted each payload byte four times too high. Queued writes then caused so many checkpoints that their
cost rose from about 33 to 53 µs.

## A full disk

Two cycles could keep the log from releasing space. Its deletion needed a maintenance thread, and blocked checkpoints
held all four. A compaction round also deleted nothing until every group had released its last segment, which needed a
flush. Deletions now run on the log's reader thread, and a round deletes each segment as soon as it is released.
