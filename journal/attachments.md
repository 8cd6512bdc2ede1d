# Attachments and reference data

## Problem

A photo of 3 MB did not fit a mutation. Split into records, it delayed an urgent note, reached every colleague, and counted towards the patient's 64 MiB.
[docs/attachments.md](../docs/attachments.md) has the result.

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
