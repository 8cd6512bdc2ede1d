# T95: `lastSyncAt` of a following tablet was when its stream opened

Found by an independent tester (a model). A breach assessment omitted the patients that the stream had delivered since.

**Cause.** Only the start of a pull was recorded.

**Fix.** An open stream reports its time once a minute, without confirming a removal. The registry's resolution is 4 minutes, so the error
stays within 5.

**Test.** `DeviceReportTest.lastSyncOfAFollowingStoreIsAtMostFiveMinutesOld`, and the case `last_pull_of_following_tablet`.

**Cost.** One logged row for each following store and team every 4 minutes, or every minute if its registry page is not cached; not
measured.
