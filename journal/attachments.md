# Attachments and reference data

## Problem

A photo of 3 MB did not fit a mutation. Split into records, it delayed an urgent note, reached every colleague, and counted towards the patient's 64 MiB.
[docs/applications/attachments.md](../docs/applications/attachments.md) has the result.

## Decisions

None of the rejected options was built, so they have no figures.

| Decision | Rejected | Reason |
| --- | --- | --- |
| The record first, then the bytes | Bytes first | Nothing can know whether an offline write is still queued, so orphans could never be collected. |
| An object's name covers the chunk hashes | Only the patient, the record, the key and the index | A former member knows the key. A held write with that key and other hashes would overwrite the chart's photo. `formerMemberWhoKnowsTheKeyCannotReplaceAChunk` has that history. |
| Any node accepts a chunk, and asks the home's leader for the descriptor | 421 from a node without the home | The refusal comes after the body, which costs 2 s at 1 Mbit/s. A former member cannot know the home either. |
| The parameter `keyHash` | None | After a colleague has replaced the attachment, the listing would show the new one's chunks, and the tablet would delete its only copy. |
| A download looks the descriptor up, reads the store, and then starts an ordinary gated read | Reading the store inside the gated read | During an outage, that would hold the page memory that pulls need. The price is a second lookup. |
| A call beyond the node's permits gets 503 at once | A queue | Waiting uploads would hold the request memory that pushes need. |
| Each directory records in Raft how many of its purges are done | A marker for each purge in the store | The status of a purge would depend on the store. |
| The permission to delete is a file in the store, named by the history | A setting | A drill copies the settings. Every restore has a new history. |
| A shared directory must exist, and creates files by hard links | The backup's directory as it is | Its check and rename let two administrators publish one version. An unmounted directory would look empty, so purges would be reported as deleted. |
| Reference responses share one array, and wait behind pages | Ordinary responses | Each would count 8 MiB against the 3% of the heap for responses, and evict the results of pushes. |

The limits of reference data are checked before the file is created, so simultaneous publications on different nodes can exceed them by one collection each.

## Clients

| Decision | Rejected | Reason |
| --- | --- | --- |
| Uploads and reference data run beside the sessions | As tasks of a sync | The start of a sync would abort a chunk, an outage of the store would fail it, and the next sync would wait minutes for its turn. |
| An upload is a row of its own, and the write's states are unchanged | Further states of a write | The text of a held write is erased when its patient is lost, and its bytes must still reach the reviewer. The write's state only decides whether an upload is due. |
| A listing follows every download | Only a late one | A chunk has no lease end, and the listing costs one round trip. |
| Java keeps the bytes as segments under IDs without a copy | A new table | Erasure, encryption and every `Storage` already handle segments. It deletes one chunk in a transaction, because that needs as much free space as it deletes. |
| TypeScript hashes with `crypto.subtle` | A library in JavaScript | It does not block the event loop, and adds no dependency. React Native must install it. |

A restore can lose a write whose patient has since left the tablet. The tablet has erased that write, and with it the key, so nothing replays it. Keeping the write until its upload ends would keep the text of a lost patient.
The bytes stay, block a wipe, and are listed with the failure `not_found`, which the restore test of each client checks.

## Throughput

`AttachmentBenchmark`, on 17 cores that other builds shared. Each row is one run, with the last three of its four rounds. The load decides more than the variant, so the rows do not compare variants.

| Store | Load average | Uploads, MB/s | Downloads, MB/s | Node's CPU in the last round, ms per MB |
| --- | --- | --- | --- | --- |
| Directory, one HTTP client | 54 to 69 | 142 to 146 | 135 to 153 | 10.5, 6.9 |
| Directory | 77 to 100 | 83 to 107 | 100 to 130 | 14.8, 10.6 |
| Directory | 26 | 268 to 289 | 274 to 404 | 10.7, 7.9 |
| MinIO, 5 idle connections | 21 to 33 | 72 to 154 | 82 to 247 | 16.8, 14.9 |
| MinIO, 5 idle connections | 31 to 36 | 104 to 181 | 110 to 217 | 16.9, 20.1 |

A profile with the directory had no dominant cost: the compiler took 24%, file system calls 19%, parsing the descriptor 6% and SHA-256 4%.
With MinIO, 4,200 sockets were in `TIME_WAIT`, because the JDK keeps only 5 idle connections. A node now raises that to 256.

On an idle machine, the same code passed 196 to 247 MB/s of uploads to MinIO on the same disk, with 15 to 21 ms of the node's CPU for each MB, and 377 to 413 MB/s to a directory.
The node then used 3 to 5 of 24 cores, so its CPU is not the limit.

Three further runs of `1ba93f94` with MinIO had 32 idle cores and one disk. **A node passes 200 MB/s once it is compiled,** which takes 1 to 2 GB, because its warm-up has no attachments.

| Round of 537 MB | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Uploads, MB/s | 166, 99, 165 | 228, 123, 206 | 227, 211, 238 | 234, 230, 251 |
| Downloads, MB/s | 240, 203, 233 | 370, 334, 393 | 457, 404, 439 | 448, 454, 458 |

In the last round, a chunk takes 26 ms on each of the 24 connections, of which under 4 ms are the node's CPU time. So nothing in the node was changed. In a profile of all four rounds, the S3 client had 49% of an
upload's work on its thread, and AES-GCM 24%.

## Uploads beside a storm

Four variants of `bin/bench-features` ran at once at scale 0.03125, on 8 cores each, with one core and 4 GiB for each server. All twelve runs exceeded a timeout of 320 s that was too short for the
nodes' warm-up and the load, so they gave no figure. In the two that reached the storm, 50 uploads stored 924 and 918 chunks in 42 s without a refusal.

At scale 0.02, with 32 uploads for the same ratio as 200 at 0.125, three seeds had a p99 of 1.45, 1.64 and 1.08 s, against 1.67, 0.91 and 1.40 s without uploads. The medians differ by 4%,
but the runs vary by far more than the limit of 10%, so this does not prove it. The p50 rose by 4, 30 and 5%.

At full size, uploads [raised the p99 by 18%](storm-of-the-release.md), in one run each.
