# T77: one failing write blocked other patients' writes

Found by an independent tester (a model). In Java, a reset or a proxy's 403 or 502 for a large write blocked its team. In TypeScript, a stalled upload did so for minutes.

**Cause.** Java deferred a patient only after 400, 413 or `retry`. TypeScript had one push per team, whose timeout grows with its size because `fetch` reports no progress.

**Fix.** Java defers the patient of any single write that fails in the link or a proxy, or with 500. TypeScript pushes the patients whose next write exceeds 64 KiB in a second task. One stalled large write still delays another large one by its timeout.

**Test.** `RequestFailureTest.writeThatAlwaysFailsBlocksOnlyItsOwnPatient`, `network.test.js`, and the cases `failing-write-blocks-team` and `stalled-write-blocks-other-patients`.

**Cost.** A TypeScript client can have two pushes open for a team.
