# T96: a restart lost the confirmation of an erasure

Found by an independent tester (a model). A tablet erased its team and got 403. After SIGTERM of that node, the store stayed listed for
good.

**Cause.** The node answered 2 s before it committed the confirmation, which a client sends only until it is answered.

**Fix.** The answer waits for the commit.

**Test.** `DeviceReportTest.answeredConfirmationOfATeamRemovalSurvivesItsNode`, and the case `erasure_confirmation_lost_at_restart`.

**Cost.** Such a pull waits for one shared commit and a lease; not measured.
