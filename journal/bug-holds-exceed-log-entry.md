# The holds of one push exceeded a log entry

Found by reading, by a developer (a model). Three writes without `after` that each depend on 40,000 held writes need an entry above 12 MiB.

- **Cause.** The fix of [T59](bug-decisions-above-entry-limit.md) limited the dependencies of each hold, but not those of a push.
- **Fix.** `PushDecider` skips a hold that takes the push's dependencies above 6 MiB, and it is routed again. Any other command, request or
  response that exceeds a log entry or an RPC now fails with `too_large`, which is not retried, and shares no entry.
- **Test.** `LargeReviewTest.holdsWithManyImplicitDependenciesTakeSeparateEntries`. No known request reaches the general check, so it has no test.
- **Cost.** One more status in the responses of leaders to other nodes. Not measured.
