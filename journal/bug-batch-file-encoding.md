# `admin batch` did not name a wrong encoding

An independent tester (a model) saw it with a file in Windows-1252. The error blamed the line's members.

**Cause.** The command printed one message for every parse error. Such a line also had no target, so a purge ran after its [failed legal hold](bug-batch-continues-after-failure.md).

**Fix.** The error says that the line is not UTF-8, and its path is read with replacement characters.

**Test.** `AdminCommandIT.batchNamesAWrongEncodingAndPurgesNothingAfterSuchALegalHold`

**Cost.** None.
