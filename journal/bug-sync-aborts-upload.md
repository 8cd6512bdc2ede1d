# A `sync` aborts the upload of a following TypeScript client

Found by an independent tester (a model), in Node.js and Chromium. The Java client does not have it.

- **How it showed.** A following client wrote 900 KB on an uplink of 40 KB/s, and repeatedly called `sync` with an 8 s timeout. The write was still queued after 95 s. Without the syncs, it was applied after 24 s. Nothing is lost.
- **Cause.** One session runs at a time. The start of a `sync` stops the following session, and its timeout stops its own session with the background pushes. Each aborts the open push.
- **Failed attempt.** In fa7f245c, a large push outlived its session, and the next session waited for it. The tester's 12 scenarios passed. A second tester (a model) then found that a silent
  connection made every `sync` time out for 128 s, where the old code delivered the write in 1 s, and that such a push had no failover. With all nodes on one origin, removals took up to 57 s instead of 6 s. That is worse than the bug, so it was undone.
- **Rejected.** Waiting for the upload at the start of a `sync` would delay its pulls, and leave the abort at its timeout.
- **Fix.** One large push outlives its session, but no session waits for it. Each sends its own beside it, with its own failover, and the first answer aborts the other. The pull scheduler counts the extra connection.
- **Test.** `upload-during-sync.test.js`.

A write of 900 KB in Node.js, on an uplink that `tc` limited to 330 kbit/s, with one node and three runs each. The removal of another patient follows 10 s after the write.

| While following | Applied, before | After | Removal, before | After |
| --- | --- | --- | --- | --- |
| No sync | 23 s | 23 s | 0.2 s | 0.2 s |
| Repeated syncs with a timeout of 8 s | Not within 90 s | 39 to 42 s | 6.3 to 6.5 s | 1.7 to 2.4 s |
| One sync without a timeout, 1 s after the write | 28 to 29 s | 34 s | 1.3 to 11.9 s | 2.4 to 3.5 s |

**Cost.** The two uploads share the link, so that write can take twice its time and bytes, and one more connection. Through a proxy that buffered each whole upload and still sent it after its abort,
the second row was not applied within 90 s either before or after. No browser was measured.
