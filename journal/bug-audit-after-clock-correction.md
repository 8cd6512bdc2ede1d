# T114: the audit trail was out of order after a clock correction

Found by an independent tester (a model). After a node's clock had been an hour ahead, later events were grouped by partition, and `since`
returned older ones.

**Cause.** Each partition ordered its events by the highest time so far, which stayed in the future, and `since` was compared with that.

**Fix.** From feature level 4 on, an event that is more than a minute before that time starts a new sorted run, and a search merges the
runs. `since` is also compared with the event's own time. The export pages by sequence number. Ordering by the raw time was rejected: after
a change of leader, a small skew would list a revoke before its grant.

**Test.** `AuditLogTest.ordersByTimeAgainAfterAClockThatWasAhead`, and the case `audit_after_clock_correction`.

**Cost.** A nullable member of the log's head, and one binary search for each correction. Events from the wrong clock keep their times, and
are listed there. Events that 0.3.0 stored keep their order.
