# K8: a revoked device of a suspended user kept its applied notes

Found by an independent tester (a model). A tablet without a valid token removed its team, but kept the text of its retained writes for 72 hours if the user was suspended or had left the team. This was a regression of the fix that lets a removal only hide writes.

**Cause.** A team forgets a former member's revoked devices, so it answered `membership_revoked`. Without a token, the clients erase retained writes only for `device_revoked`.

**Fix.** Before such a denial to a pull without a valid token, the node reads the user's directory entry, and answers `device_revoked` if that has the device. Erasing on every `membership_revoked` was rejected: a restore that loses a grant would then lose the writes too.

**Test.** `StorePullTest.formerMemberWithoutTokenGetsTheRevocationOfItsDevice`.

**Cost.** One directory read for each such denial, which delays the removal by at most 2 s. If the user's partition does not answer in that time, or the device is revoked only after the removal, the text stays hidden until it expires or a status call confirms the loss. The timeout has no test.
