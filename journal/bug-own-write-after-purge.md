# An author's own write counted as the purge of a whole record

Found by an independent tester (a model). A nurse who had seen a purge saved two writes with the purged record in `wholeRecords`. The second
was held as `conflict`. [An earlier fix](bug-purge-of-unwritten-whole-record.md) had caused this.

- **Cause.** The version of a purge is not stored, so every version after `baseVersion` counted as the purge.
- **Fix.** `PatientImage.listPossibleUnseenPurges` excludes the versions of applied keys, which are writes.
- **Rejected.** The versions of `after` omit indirect dependencies and writes without `after`. The commit log does not distinguish a purge
  from a write of the same user.
- **Test.** `ReleaseTest.writeAfterASeenPurgeIsNoChangeOfTheWholeRecord`.
- **Cost.** A write with a purged whole record scans the patient's recent keys. It is still held if a version after its base is the purge of
  another record, or has an expired or archived key. Speed was not measured.
