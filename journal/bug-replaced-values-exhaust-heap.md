# Replacing the values of a large patient exhausted the Java client's heap

Found by an independent tester (a model). With a patient of 28 MiB and a heap of 128 MiB, reads failed after each value had been replaced
three times, and every pull after four times.

- **Cause.** A copy's segments reach five times the patient's size before it must be compacted. A read or a compaction loaded all of
  them before it applied the first.
- **Fix.** `Storage.visitSegments` passes one segment at a time. The SQLite storage retains 8 MiB of them while it finds their order,
  and reads the others again when they are due.
- **Tests.** `SmallHeapTest`. `ErasureHistoryTest.appliesSegmentsOfLargePatientInOrderAfterRewrite` guards
  the order, and passes without the fix too.
- **Cost.** A copy's segments beyond 8 MiB are read twice. Not measured.
