# T73: a record purge of a large patient exhausted the Java client's heap

Found by an independent tester (a model). With a patient of 60 MiB and a heap of 256 MiB, every pull failed, and later removals never arrived.

- **Cause.** The purge compacted the patient, which held about five encodings of it at once.
- **Fix.** The purge filters one pack at a time, and writes only the packs that change. Ordinary compaction had the same peak. It now
  releases each segment once it is applied, and writes segments of about 1 MiB.
- **Tests.** `ErasureHistoryTest.purgesRecordOfLargePatientWithoutRewritingOtherRecords`.
- **Cost.** None known. Not measured.
