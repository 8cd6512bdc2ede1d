# A commit that outlasted its timeout applied a refused edit

Found by an independent tester (a model). After a stalled fsync in Chromium, `write` threw but its edit was pushed, and the correction was held. A page that was stored so gave no `change` event.

**Cause.** After a failure, the TypeScript client adopted the stored rows without comparing them with those that its callers had seen.

**Fix.** It deletes each write that only the stored rows have, and emits `change` if the rows differ. A process that ends before its next transaction still finds such a write at its next start.

**Test.** Two tests in `storage-faults.test.js`.

**Cost.** None.
