# A keepalive page moves a lost cursor into the declared history

A developer (a model) found it with a seed of the simulated recovery drill. After the restore had been opened, the cluster closed itself again.

**Cause.** A pull whose first page waits for 10 s gets an empty page with the request's cursor. That cursor was signed again with the current history's ID. If the
connection then ended, the next pull had a lost cursor that no declaration explained, which is proof of another restore.

**Fix.** The keepalive page returns the request's cursor with its own history. Only planned cursors get the current one.

**Test.** `LostHistoryTest.keepalivePageDoesNotMoveALostCursorIntoTheDeclaredHistory`

**Cost.** None.
