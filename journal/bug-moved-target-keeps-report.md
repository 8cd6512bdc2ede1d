# `backupsExpireAt` never became null after a target got another path

An independent tester (a model) found it by renaming a target with its `.target` directory, and by restoring from another mount path.

**Cause.** A report replaced only those with its path, so the one under the former path stayed.

**Fix.** A report also removes the expired backups of reports that have its target ID under another path.

**Test.** `RestoreTest.keepsOnlyTheUnexpiredBackupsOfAReplacedReport`, with the former path.

**Cost.** A copy that keeps the ID hid the overdue backups of an original whose run is stopped, [until copies got their own ID](bug-copied-target-replaces-report.md).
