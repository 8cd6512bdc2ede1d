# Each sync aborts a following client's upload

An independent tester (a model) wrote 900 KB in a following TypeScript client with an uplink of 40 KB/s, and repeated `sync` with a timeout of 8 s.
The write was still queued after 95 s and 4.2 MB of uploads. Without the syncs, or in Java, it arrived after 24 s. Nothing was lost.

## Cause

One session runs at a time, and each push belonged to its session. The start of a `sync` stopped the following session, and its timeout stopped its own. Both aborted the open push.

## Fix

While the client follows, `LargePushRunner` sends each push of a write above 64 KiB with a transport that outlives the sessions. The next session waits for that push instead of sending another,
so a patient still has one request in flight. At most four such pushes are open. `stopFollowing`, `wipe` and `close` abort them.

A push of smaller writes still ends with its session.

## Cost

In a following client, aborting a `sync` no longer ends its large upload. `stopFollowing` during a `sync` restarts that upload once.
The error of a push whose session has ended is not emitted; the next session repeats the push.

## Tests

The first test of `upload-during-sync.test.js` fails without the fix. The other two check that `stopFollowing` and `wipe` still abort the upload.
With the fix, the tester's 12 scenarios (Node.js, Chromium and Java) each delivered the writes in 24 to 26 s. That script depends on timing, and is not in the repository.
