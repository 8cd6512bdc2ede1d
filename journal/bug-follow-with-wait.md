# T117: a follow stream with `waitSeconds` sent no heartbeat

Found by an independent tester (a model). With `waitSeconds: 60`, the stream was silent beyond the documented read timeout.

**Cause.** `waitSeconds` delayed the first page also for a follow stream.

**Fix.** It delays that page by at most the heartbeat interval.

**Test.** `DeviceReportTest.followStreamWithALongWaitGetsHeartbeats`, and the case `follow_with_wait`.

**Cost.** None.
