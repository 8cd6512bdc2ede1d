# With a sync's timeout on a slow uplink, the Java client pushed nothing

An independent tester (a model) found it. At 32 kbit/s, four syncs of one minute each began the same upload: a photo of 600 KB before another patient's note, or 250 notes in one batch.

**Cause.** A push that the timeout cancelled neither shrank the batch nor deferred its patient. Every fast response doubled the limit, so three tiny pushes raised it to 512 KiB.

**Fix.** Such a cancellation counts as a failure of that size, and only a full batch doubles the limit. A sync pushes other patients' writes before a write above 64 KiB, so a client that is opened for each sync
gets them through too. The TypeScript client already had separate pushes for large writes.

**Test.** `RequestFailureTest`: `timeoutOfSyncShrinksPageAndBatch`, `syncPushesOtherPatientsBeforeLargeWrite` and `batchGrowsOnlyAfterFullOne`.

A second tester found that a large write was deferred only if it was alone in its batch. Now any is (`syncDefersLargeWriteThatFitsTheGrownBatch`).
A third found that, in both clients, a note then waited for a later large write of its own patient. A patient's writes now wait only from the large one on (the same test, and `slow-link.test.js`).

**Cost.** The first large upload after small ones takes up to three more requests.

A second tester found the same in the TypeScript client with a sync timeout below 28 s. An aborted push or status call now halves the next one. The test is `network.test.js`, "shrinks a push that the end of a sync has aborted".

That tester also found that Java deferred a large write only once, so each later note missed one sync. Each failed push now renews the deferral. The test is `RequestFailureTest.eachSyncPushesNewNoteBeforeUnfinishedLargeWrites`.
