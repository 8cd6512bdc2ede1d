# T106: a listing of held writes omitted patients that moved

Found by an independent tester (a model). The source node restarted between the move and its answer.

**Cause.** A replica keeps its recent departures only in memory, and the listing took their absence as proof.

**Fix.** Each answer says for how long the replica has had its state. If that began during the call, the listing or count gets 503. Storing
the departures would have avoided the 503, at the cost of a new table for a window of seconds.

**Test.** `HeldListingTest.listingThatSpansAMoveAndARestartOfItsSourceIsRefused`, and the case `held_listing_misses_moved_patient`.

**Cost.** A listing during which a partition's leader starts must be repeated.
