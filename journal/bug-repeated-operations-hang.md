# T47: one mutation with `wholeRecords` blocked all writes for over a minute

Found by an independent tester (a model), with 40,000 updates of a record of 20,000 fields.

- **Cause.** `ConflictFinder` scanned the record for each operation, on the state thread. Deletes did the same, and so did the 5,000
  mutations of a push.
- **Fix.** A mutation scans a record at most once, and not at all if its stamps show no unseen change. `PushDecider` skips the rest
  of a push after about a million scanned fields, so that it is routed again behind other work.
- **Tests.** `ConflictCostTest`, which counts scanned fields.
- **Cost.** A push that needs many scans takes several log entries, and can get `retry` for its last mutations. It was not measured.
