# T13: a start without the oldest log file discarded the only log

Found by an independent tester (a model). With one replica, putting the file back did not help.

**Cause.** `LogRecovery` dropped a group with a gap without checking for other voters. It could not notice a missing newest file at all.

**Fix.** That check now precedes every change to the files. A log with a single-voter group records its newest file in `newest-log-file`.

**Test.** `WriteAheadLogTest.onlyCopyWithMissingSegmentIsRefusedUnchanged`.

**Cost.** With one replica, two more syncs for each log file of 32 MiB. Not measured.
