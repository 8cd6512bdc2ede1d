# T72: a clock that was set back prevented the expiry

Found by an independent tester (a model). Setting the clock back before the expiry, with the client open or closed, kept a lost team visible.

- **Cause.** Both clients compared only the wall clock with the time of the last sync.
- **Fix.** `OfflineClock` adds an offset to the wall clock. The offset grows when that clock falls behind the monotonic one, or at a
  start behind the saved time. Time and offset are saved every 10 minutes, and when the offset changes.
- **Limit.** No clock of the process sees time asleep or closed. A [later fix](bug-clock-set-back-over-unseen-time.md) adds the uptime.
- **Tests.** `OfflineDurationTest`, the tests `countsTime…`; `hiding.test.js`: "counts the time…".
- **Cost.** One small commit every 10 minutes. Two columns in Java's format version 5, and the row `offlineClock` in TypeScript.
  A clock that jumps ahead and returns shortens the offline duration until the next sync.
