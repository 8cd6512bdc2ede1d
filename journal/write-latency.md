# Where live writes and revokes wait in the full-size storm

## Problem

Live writes had a p99 of 0.6 to 6.8 s in the storm, and revokes 1.4 to 1.6 s. The profiles of the write path were flat: deciding had 4.7% of all
samples, applying 7.4%, and no method more than 1.3%. They could not show waiting, so one storm ran with temporary histograms on all 12 servers.
That run of `32f8448c` was slow, with a catch-up p99 of 47 s after needless leader transfers.

| Milliseconds, p50; p99 | 20 to 6 s before the storm | Its first 10 s |
| --- | --- | --- |
| A write and sync of the log | 1; 11 | 2; 21 |
| An iteration of a state thread | 5; 17 | 6; 40 |
| A round trip to a follower, without a disk | 21; 70 | 61; 230 |
| The commit of an entry | 37; 99 | 86; 325 |
| A small command, with its wait to share an entry | 49; 123 | 107; 349 |
| A command at another node, which is mostly a delivery to a mirror | 75; 174 | 186; 494 |
| A forwarded push | 141; 349 | 349; 860 |
| A live write, from its parsing to its response | 61; 230 | 123; 698 |
| A worker's job for a page or a bulk write | 3; 61 | 132; 2,997 |
| An urgent worker's job | 3; 81 | 3; 141 |

The network's own round trip is 3 ms. Batching adds an estimated 15 ms, and the rest is spent waiting for a core, mostly in the machines' user-space tunnel.
The number of sequential messages is therefore what the server can change without spending more CPU time.

## Changes

| Change | Gain |
| --- | --- |
| Urgent loads have their own threads, at normal priority. They had waited for a low-priority worker to finish its page. | Not measured alone. The last two rows above compare the two pools. |
| [The fence overlaps the report](fence.md#the-fence-overlaps-the-report) | 14 messages for a revoke instead of 20 |
| A mirror that forwards a write waits for its own inbox, and not for the home to learn of it. These writes are 2.5% of all, so they set the p99. | 6 messages instead of 8. `ForwardedWriteTest` measured 6.1 mean delays instead of 8.3. |
| A link between two partitions has two small batches in flight instead of one. With 2 deliveries a second of 0.18 s each, a third of the messages had found their link busy. | In that test, such a write takes 1.02 times as long as one on an idle link, instead of 1.58. The second batch repeats the first one's messages, so it needs no order. [A later rule](access-latency.md#changes) replaces this one. |

## The generator had measured itself

The servers answered that run's live writes with a p99 of 0.7 s, and the report said 6.8 s. Live writes shared 128 connections to each node with the polls of
online tablets, which waited seconds for their pages. A write thus waited for another tablet's poll, or for a new handshake. Polls now have their own connections
and their own figure in the report. Figures of live writes from before and after that change are not comparable.

### Again, through handshakes

A full-size storm of `b7be6329` reported a live write p99 of 3.2 s. The servers answered 38,108 pushes in more than 1 s and 51,222 in more than 0.3 s, of which up to 40,800 were those of storm tablets. The generators' loops for live writes
lagged by up to 3 s, and one generator completed a quarter of its live writes in the first 7 s. The probable cause is a feedback: after a pause of 0.5 s, a generator has no idle connection, and the handshakes for 900 more run on the one loop of all live writes.
It now opens connections for 1.25 s of writes in advance. **No full-size run has confirmed that.** The histograms put the servers' own p99 above 0.3 s.

## Not built

| Option | Reason |
| --- | --- |
| Shorter batching of frames, syncs or commands | It costs packets and entries, and the storm is limited by CPU time. |
| A move in four commits | The announcement already overlaps the old home's fence, and the end of the handoff is not awaited. Merging the announcement with the chunk would block the outbox during the export, and save about two of 19 messages. |
| One call for the small commands to a node | A storm has 8,000 deliveries and 11,000 forwarded pushes a second. They share frames and entries already, and all handling of peer messages has 4.2% of the samples. |
| Encoding rows on one replica only | Checkpoints have 21% of the CPU time of queued writes in the long run, but 1% of a storm's. It would send each row over the network, and tie the replicas' flushes together. |
