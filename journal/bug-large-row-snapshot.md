# T48: one large row failed every snapshot

Found by an independent tester (a model). A wiped replica never rejoined if a patient had 48 MB of held writes, and nothing was logged.

**Cause.** A chunk held whole rows, so it could exceed an RPC. `SnapshotSender` repeated it silently.

**Fix.** `RowChunk` sends a row above 1 MiB in fragments. The sender logs a chunk that fails five times, once a minute.

**Test.** `StoreContract.exportSplitsRowsThatExceedAChunk`.

**Cost.** A new kind of chunk in the peer protocol. Each side holds one whole row in its heap.
