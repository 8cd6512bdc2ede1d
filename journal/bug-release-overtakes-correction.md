# A release is applied although a correction is held while it is in transit

An independent tester (a model) delayed the console's release of a held dose, and pushed a correction with `after: []` meanwhile. The release was applied, although the manual said
that the server refuses one after a further write to its records.

**Cause.** That sentence was wrong, and no release had it. The server refuses a release if a record or the group has changed. Only the console looks for other held writes, directly before it sends the decision.

**Decision.** The sentence is corrected, and the server is unchanged. The release began before the correction arrived, so the result is that of a correction which arrives just after the release. No check can exclude that order.
The correction stays held in both, and the console offers it next.

**Test.** None is added, because no behavior has changed.

**Cost.** None.
