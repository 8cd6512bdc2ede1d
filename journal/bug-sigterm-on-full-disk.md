# T64: SIGTERM took 30 s on a full disk

Found by an independent tester (a model). The manual promises 5 s.

**Cause.** `Node.close` waited 20 s for a checkpoint that waited for space, and then 10 s for its thread.

**Fix.** It waits 2 s after the handover, and closes the store before it waits for threads, which ends the blocked write.

**Test.** `cases/operations/sigterm_on_full_disk`.

**Cost.** A checkpoint that outlasts those 7 s is dropped, and the next start replays its entries.
