# J9: an undeclared restore serves purged and revoked data

The developers (models) found it while they built the restore; see [restores.md](restores.md).

## Cause

A cursor from the lost history proved the restore, but only raised an alert. Closing was rejected for its availability.

## Fix

The cluster declares the restore itself. The node with the evidence tells all nodes, which close at once, and each repeats a declaration that names the
history of the evidence. A delayed one therefore closes no later history.

| Evidence | Why a healthy cluster cannot give it |
| --- | --- |
| A cursor of the current history whose position the team's leader lacks, in a pull or push | The HMAC covers the whole cursor, the cluster, the team and the user. Only applied positions are signed, and the leader answers after confirming its leadership. The unverified path of a lost key closes nothing. |
| Such a cursor of a team that the controller lacks | No team is ever deleted. |
| Such a cursor of a detected restore that followed the current history | The same copy was restored again. |
| Copied files on a majority of the nodes, and on every node that answers | A restart or power loss keeps a file's creation time, and a moved node finds one that has not moved. |

## What no system can detect

Let A be a cluster that stops at time t and starts at u. Let B run on after t, purge a patient, and start at u on block-level snapshots from t. At u their disks,
configurations and clocks are equal. Until a message from someone who saw B's purge arrives, their inputs are equal too, so they answer a first pull alike. A must
serve it, because service resumes by itself after a power loss. Hence B serves it. Only state outside the snapshots separates them: a declaration, a backup or a tablet.

A cursor from an unknown history that an operator declared is no proof either. A drill on copies beside the original issues the same cursor as a declared
restore that an undeclared one has undone. It gets `history_changed`, and the alert.

## What remains

This is open for two kinds of restore, which serve purged text until a lost cursor or a backup arrives. `cases/recovery/undetected_restore_serves_purged_data` is expected to fail for both.

| Restore | Why the marker misses it | Left to try |
| --- | --- | --- |
| In place, if the node ran for under a minute after the copy; found by an independent reviewer (a model) | An overwritten or skipped file keeps its creation time, and [the renewal](bug-empty-node-hides-restore.md) has not replaced it yet. | Renew the marker before a revoke or purge is acknowledged. |
| Snapshots of block devices | The disks equal those after a power loss. | Keep a counter of revokes and purges outside the snapshots, such as in the backup target, and read it at the start. Or stay closed after every start of all nodes. The first needs a further service to start, and the second gives up the manual's promise that service resumes by itself (D6). |

## Tests

`RestoreApiTest` (`lostCursorClosesTheClusterOncePerRestore`, `copiedFilesCloseTheClusterBeforeAnyTabletIsServed`, and three more on teams, altered cursors and drills),
`LostHistoryTest`, and `cases/recovery/undeclared_restore_serves_purged_data`

## Cost

Tablets get 503 until an operator opens the cluster, also after most data directories were copied to new machines at once. The writes of the push that closes it
return as `unconfirmed_replay`. A node on copied files serves nothing until one peer answers. Format: the file `created-*`, and a nullable member of the cursor.
