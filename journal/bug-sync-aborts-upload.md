# A `sync` aborts the upload of a following TypeScript client

Found by an independent tester (a model), in Node.js and Chromium. It is open. The Java client does not have it.

- **How it showed.** A following client wrote 900 KB on an uplink of 40 KB/s, and repeatedly called `sync` with an 8 s timeout. The write was still queued after 95 s. Without the syncs, it was applied after 24 s. Nothing is lost.
- **Cause.** One session runs at a time. The start of a `sync` stops the following session, and its timeout stops its own session with the background pushes. Each aborts the open push.
- **Attempt.** No fix was implemented. By reading, the push must outlive its session, which changes how `close`, `wipe` and `stopFollowing` end it. Waiting for the upload at the start of a `sync` would delay its pulls, and leave the abort at its timeout.
- **Test.** `upload-during-sync.test.js` expects the failure.
