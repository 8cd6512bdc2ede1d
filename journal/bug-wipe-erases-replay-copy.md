# J2: `wipe` erased the only copy of an acknowledged write

Found by the write test, in 1 of 180 seeds. A restore had lost the write, and the tablet had not synced since. The oracle of the write test had been changed to accept that.

**Cause.** `wipe` assumed that the server has every answered write.

**Fix.** Without `force`, it refuses while the store has the text of an answered write, unless a `sync` has succeeded in the last 10 s. The write test exempts only forced wipes again. A write that the server loses from 10 s before a wipe on can still be lost: no check can see a later failure.

**Rejected.** A request inside `wipe` would block the Java client's own thread when a listener calls it.

**Test.** The fixture `wipe-of-retained-write`, and the write test.

**Cost.** An application must sync before a wipe. Offline, or without the owner's token, it needs `force` if the store has such writes.
