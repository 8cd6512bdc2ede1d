# T21: an idle client did not notice the deletion of its database

Found by an independent tester (a model). Chromium deleted the open database. A queued write stayed listed, but was gone after `close`.

**Cause.** An empty commit did not touch IndexedDB, and `close` committed nothing.

**Fix.** An empty commit begins a transaction. The client commits when the browser closes the connection, every 10 s, and in `close`. It now stores the applied writes again too, because a replay needs them.

**Test.** `storage-faults.test.js`, and the case `deleted-database-loses-queue`.

**Cost.** One empty transaction every 10 s.
