# A record purge exhausted the Java client's heap after an upgrade from 0.3.0

Found by an independent tester (a model). With a patient of 36 MiB and a heap of 256 MiB, every pull failed, and later removals never
arrived. The [fix of T73](bug-record-purge-exhausts-heap.md) caused it; no release had it.

- **Cause.** That fix filters one segment at a time, and assumed segments of about 1 MiB. Release 0.3.0 compacted a patient into one
  segment, and filtering it held more copies of it than that compaction.
- **Fix.** A record purge that meets a segment above [12 MiB](bug-record-purge-compacts-large-pages.md) compacts the copy, which splits it into segments of about 1 MiB.
- **Test.** `ErasureHistoryTest.splitsOversizedSegmentForRecordPurge`.
- **Cost.** That one purge rewrites the whole patient, as each did in 0.3.0. Not measured.
