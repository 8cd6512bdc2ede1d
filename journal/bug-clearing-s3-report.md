# Clearing the report of an S3 target did nothing

**Found by** an independent tester (a model). Promise R5. The call got 200, and `backupsExpireAt` stayed.

**Cause.** A bucket's location is reported with a last slash, which the documented `s3://BUCKET/PREFIX` lacks.

**Fix.** A report without backups matches a location with or without that slash. The manual names the absolute path for a directory, because the server cannot resolve a relative one.

**Rejected.** An error for an unknown target, which the repeat of a successful call would get.

**Test.** `RestoreTest.emptyReportClearsItsLocationWithOrWithoutALastSlash`, which failed before the fix.

**Cost.** None.
