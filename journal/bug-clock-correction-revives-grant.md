# An expired grant undid a revoke after the leader's clock was set back

An independent tester (a model) found it: with a step of 30 s and a delayed link between nodes, 27 of 74 acknowledged revokes were undone.

**Cause.** A command's deadline was only on the leader's wall clock, so a step back extended every deadline in flight.

**Fix.** It is on both of the leader's clocks, and either ends it. The controller's calls have the same deadline.

**Test.** `DelayedAdminCallTest.callThatExpiresOnThePeerLinkIsDroppedIfTheLeadersClockIsSetBack`.

**Cost.** A few bytes in each such request. Only the wall clock ends the deadline of a request that outlives a reboot of the leader's machine.
