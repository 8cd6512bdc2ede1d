# The purge of a whole record was no conflict if the write had an operation on it

Found by an independent tester (a model). A write created a dose and updated its order, with `wholeRecords: ["order"]`. After the purge of
the order, its review had no conflict, and a release without `overwrite` applied the dose.

- **Cause.** The basis of a held write had the IDs of only those whole records that no operation named. The purge erased the operation, and
  with it the only ID.
- **Fix.** The basis has the IDs of all whole records. A plan checks those that no remaining operation names.
- **Test.** `ReleaseTest.purgeOfAWholeRecordWithAnOperationIsAChange`.
- **Cost.** Each such ID counts towards the patient's held bytes. The format is unchanged. Speed was not measured. [A later fix](bug-whole-records-of-old-held-writes.md) covers the writes that 0.3.0 has held.
