# A `sync` aborts the upload of a following TypeScript client

Found by an independent tester (a model), in Node.js and Chromium. It is open. The Java client does not have it.

- **How it showed.** A following client wrote 900 KB on an uplink of 40 KB/s, and repeatedly called `sync` with an 8 s timeout. The write was still queued after 95 s. Without the syncs, it was applied after 24 s. Nothing is lost.
- **Cause.** One session runs at a time. The start of a `sync` stops the following session, and its timeout stops its own session with the background pushes. Each aborts the open push.
- **Failed attempt.** In fa7f245c, a large push outlived its session, and the next session waited for it. The tester's 12 scenarios passed. A second tester (a model) then found that a silent
  connection made every `sync` time out for 128 s, where the old code delivered the write in 1 s, and that such a push had no failover. With all nodes on one origin, removals took up to 57 s instead of 6 s. That is worse than the bug, so it was undone.
- **Rejected.** Waiting for the upload at the start of a `sync` would delay its pulls, and leave the abort at its timeout.
- **Test.** `upload-during-sync.test.js` expects the failure.
