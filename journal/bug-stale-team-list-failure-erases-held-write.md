# K11: a failed list of teams erased a held write after the token's renewal

Found by an independent tester (a model). A client started following with an expired token. The token was renewed, and a patient moved between the user's teams before the list of teams was retried. Both clients erased the held write's text on the tablet.

**Cause.** A token failure of the list counted until the next successful list, although pulls already used another token. In TypeScript, so did a failure of the status call.

**Fix.** A failure counts only until the application supplies another token. The status call that a removal requests then decides. The clients compare with the token at the time of the failure, so a renewal while the refused request is open still counts as a missing token until the next list.

**Test.** `cases/devices/stale-team-list-failure-erases-held-write`.

**Cost.** If one invalid token replaces another, the hidden text stays until a list or status call fails with the new one, which can be in the next sync. Speed was not measured.
