# T39: a read during a move declared intact replicas corrupt

Found by an independent tester (a model). A read or a first sync waited while its patient left the team. All three replicas
reported a missing page and stopped, and the partition was down until a restart.

- **Cause.** After a checkpoint had deleted the content, `ContentRows.scanPieces` still decoded the image from the snapshot's
  handoff pieces, whereas the pages came from the current ones. The worker took the missing page for corruption.
- **Fix.** The scan uses captured pieces only if none had been stored before it, so the read finds no content and is repeated.
  A missing page, journal entry or outbox fragment is a `MissingRowException`. `StoreJobs` stops the replica only if the state
  thread finds the content, its page generation and the partition's state still current; otherwise the job is unavailable.
  That covers reads that outlive a snapshot's installation, which could halt the node. An index whose page a fold has
  replaced is built again, instead of reporting that the patient has records.
- **Tests.** `OutdatedReadTest`, `StoreJobsTest`, the tester's case `read_during_move_stops_replica` and
  the tester's case `queued_state_after_eviction`.
- **Cost.** One small object for each content snapshot. Not measured.
