# The warm-up often failed just after a start

Found by a developer (a model). The log said "the warm-up failed", and the first requests were slower.

**Cause.** A listing of held writes gets 503 if a replica starts during the call, and the warm-up made one attempt.

**Fix.** It makes up to 5 attempts, 200 ms apart.

**Test.** `WarmUpTest`.

**Cost.** Up to 4 more calls for each listing, in the background.
