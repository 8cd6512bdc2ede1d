# T19: a sync against a closed cluster got queued writes held

Found by an independent tester (a model). One attempt before `restore open` made every queued note an `unconfirmed_replay`.

**Cause.** The route answered an empty push itself, with 200. The clients took that probe for an open cluster, and recorded their writes as sent.

**Fix.** An empty push passes the same checks as any other, and gets 503.

**Test.** `RestoreApiTest.closedClusterRefusesEmptyPush`, and the case `writes_while_closed_are_held`.

**Cost.** An empty push visits the event loop (not measured).
