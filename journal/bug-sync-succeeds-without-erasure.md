# A TypeScript sync succeeded while purged text stayed in the database

An independent tester (a model) found it with a patient of 10 MB and 3 MiB of free space. The device stayed pending, but the application got no error, so it never asked for space.

**Cause.** The rewrite's failure fails no commit, and `sync` did not ask for its result.

**Fix.** A sync ends with the store's optional `completeErasure`, which repeats the rewrite at once and throws its error. Failing whenever `isErasureComplete` is false was rejected, because it would break an application's store that erases lazily.

**Test.** `removals.test.js`, "fails a sync while removed text stays in the files".

**Cost.** Each sync on such a disk tries the rewrite. The rewrite still needs space for twice the largest row.
