# A listing of held writes omitted moved patients if a former leader's clock was slow

An independent tester (a model) found it. A node whose wall clock was 10 s slow ended the handoffs of patients during `GET held` and `GET held/teams`, and was killed.
Both calls returned 200 with 2 or 4 of 9 writes.

- **Cause.** The age of a [departure](bug-held-listing-misses-moved-patient.md) was the new leader's wall clock minus the time of the former leader's log entry. It exceeded the call's duration, so the listing ignored it.
- **Fix.** `RecentDepartures` dates and expires each departure by the monotonic clock of the replica that applies it. That is never before its commit.
- **Test.** `HeldListingTest.listingIsCompleteIfASlowClockHasDatedTheEndOfAHandoff`, whose two inputs failed before the fix. The tester's script then listed all 9.
- **Cost.** A listing also queries the homes of earlier departures that a replica applies during the call.
