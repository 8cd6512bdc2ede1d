# T58: the stored results of purges filled the heap

Found by an independent tester (a model). After some hundred purges that each named 10,000 missing records, a node with 384 MiB
exited or refused writes for good.

- **Cause.** Each retained result in a directory entry listed the missing records, and was charged 120 bytes.
- **Fix.** A retained result has no record IDs. `AccessDriver` reads them from the purge's own row. The lists of results that
  0.3.0 stored, and queued purges and imports, are charged by their size.
- **Same mistake.** A sweep rewrote the rows of all unerased purges in one batch. Stored purges now get their stage in early
  batches of 4 MiB, which a replay repeats.
- **Rejected.** Only a correct charge, because an entry is loaded whole and can have 5,000 results.
- **Tests.** `AdminCallTest.assertPurge`, `PurgeLedgerTest`, the tester's case `purge_results_heap_exhaustion`.
- **Cost.** One read of the store for each purge of records. Not measured.
