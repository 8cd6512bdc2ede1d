# T37: a delayed confirmation unlisted a tablet with data

Found by an independent tester (a model). After a revoke, confirmation, grant, pull and second revoke, the store was missing from
`pendingDevices`.

**Cause.** The confirmation was buffered for 2 s, and applied if the user had no access at that later time.

**Fix.** It carries the team's membership epoch, and from feature level 4 on it is ignored after any grant. The pull then gets 503, so the
client confirms again. The reverse order is handled too: a buffered pull from before a confirmation does not list the store again.

**Test.** `DeviceRegistryTest.lateConfirmationKeepsANewCopyListedAfterASecondRevoke` and `latePullDoesNotListAStoreThatHasErasedItsTeam`,
and the case `stale_removal_confirmation`.

**Cost.** The unused `accessEpoch` of a logged confirmation holds the membership epoch.
