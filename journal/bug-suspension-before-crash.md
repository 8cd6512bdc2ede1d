# A suspended administrator declared a node lost after a crash of all nodes

Found by an independent tester (a model). All three nodes were killed as the suspension was acknowledged, and two returned. The user's `declare-lost` got 200.

- **Cause.** The restart guard kept the directory down, so `SuspensionPoll` decided. A replica without a leader applies only up to its saved commit index, which is written every 200 ms. The suspension was in the logs above it.
- **Fix.** Such a replica also searches its unapplied entries, for the call and for the message that each partition gets. One that still replays committed entries does not answer.
- **Rejected.** No answer from any replica with unapplied entries would block the legitimate `declare-lost`. Saving the commit index with each append would add a record to every write of the log.
- **Cost.** These reads, only while the user's directory is silent. A suspension that was logged but never committed refuses the user until that partition has a leader.
- **Tests.** `SuspendedAdministratorTest.suspensionOutlastsACrashOfAllNodesAtItsAcknowledgement`. The tester's script now gets 403 in all 10 rounds.
