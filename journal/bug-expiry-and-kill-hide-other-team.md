# A kill after one team had expired hid every other team in the Java client

Found by an independent tester (a model). A tablet was killed 10 s after a read had found one team expired. After the restart it also
hid a team that had synced a day ago.

- **Cause.** The read only set the marker of the whole store. The periodic check replaced it by the team's row up to 62 s later.
- **Fix.** The read starts a timer without delay, which writes the row and clears the marker. The read cannot write the row itself,
  because it can be part of a transaction.
- **Test.** `OfflineDurationTest.storesExpiryOfTeamWithoutWaitingForPeriodicCheck`.
- **Cost.** None known. A kill before that one commit ends still hides all teams until the next sync, as a full disk does. Without the
  marker, such a kill and a clock that is set back would show the expired team again.
