# The purge of a whole record that no operation names was no conflict

Found by an independent tester (a model). A dose with `wholeRecords: ["order"]` was applied after the purge of the order, and so was its
release with a version from before the purge.

- **Cause.** The checks read the record's history, which a purge erases.
- **Fix.** `PatientImage.mayBePurgedAfter` counts such a record as changed unless the author or reviewer has seen the patient's current
  version. Pushes, reviews and releases use it.
- **Test.** `ReleaseTest.purgeOfAWholeRecordWithoutAnOperationIsAChange`.
- **Cost.** The version of a purge is not stored. A write that names a purged record in `wholeRecords` is thus held after any unseen change
  of its patient, even if its author has seen the purge. Speed was not measured. [A later fix](bug-own-write-after-purge.md) narrows that.
