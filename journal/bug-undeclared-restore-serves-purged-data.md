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
| Copied files or none on half of the nodes | A restart or power loss keeps a file's creation time, and nodes are moved one at a time. |

## What no system can detect

Let A be a cluster that stops at time t and starts at u. Let B run on after t, purge a patient, and start at u on block-level snapshots from t. At u their disks,
configurations and clocks are equal. Until a message from someone who saw B's purge arrives, their inputs are equal too, so they answer a first pull alike. A must
serve it, because service resumes by itself after a power loss. Hence B serves it. Only state outside the snapshots separates them: a declaration, a backup or a tablet.

A cursor from an unknown history that an operator declared is no proof either. A drill on copies beside the original issues the same cursor as a declared
restore that an undeclared one has undone. It gets `history_changed`, and the alert.

## Restores in place

An independent reviewer (a model) found that an overwritten or skipped marker keeps its creation time. [Renewing it every minute](bug-empty-node-hides-restore.md) left that minute open.
Now a majority of the nodes renews it after each revoke, reassignment or purge, before that is acknowledged. A restore of an earlier copy must then create the old marker again.

The call is also acknowledged if no majority can renew within 1 s, because revokes must continue on full disks. On running nodes, the next renewal closes that gap; [stopped ones](bug-caught-up-node-hides-restore.md) keep it.
The inode's change time would need no renewal, but was rejected: `chown -R` or a relabeling of all volumes would close a healthy cluster.

## What remains

Snapshots of block devices serve purged text until a lost cursor or a backup arrives, as shown above. That scenario of `cases/recovery/undetected_restore_serves_purged_data` is expected to fail.
A counter outside the snapshots, such as in the backup target, would need a further service for every start. Staying closed after every start of all nodes would give up the
manual's promise that service resumes by itself (D6).

## Tests

`RestoreApiTest` (`lostCursorClosesTheClusterOncePerRestore`, `copiedFilesCloseTheClusterBeforeAnyTabletIsServed`, and three more on teams, altered cursors and drills),
`LostHistoryTest`, `cases/recovery/undeclared_restore_serves_purged_data`, and the scenarios with overwritten files of `undetected_restore_serves_purged_data`

## Cost

Tablets get 503 until an operator opens the cluster, also after most data directories were copied to new machines at once. The writes of the push that closes it
return as `unconfirmed_replay`. A node on copied files serves nothing until most nodes answer.
Each revoke, reassignment and purge waits for one more round trip and three syncs, which concurrent calls share. That was not measured. Format: the file `created-*`, and a nullable member of the cursor.
