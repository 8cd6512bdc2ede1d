# A copy from a lost history had another team's `syncedAt`

Found by an independent tester (a model), in both clients. After a restore, a sync completed one of a patient's two teams and failed before the other.
The view showed the lost history's copy, for its higher version, with the completed team's new `syncedAt`. It lacked a write that was acknowledged before that time.

- **Cause.** A view had the latest time of all its copies, from complete syncs and priority pages. That assumed that a version includes all lower ones, which holds only within one history.
- **Fix.** A view has only the time of the copy that it shows.
- **Rejected.** The times of all copies with the shown version: a restore gives version numbers out again, and cursors are opaque, so a client cannot compare the histories of two copies.
  Showing the current history's copy needs a stored history for each team.
- **Tests.** The fixture `sync-time-after-restore.json`, which failed in both clients.
- **Cost.** While one of a patient's teams is behind, the time can be older than necessary, or absent. The lost copy stays visible, with its own time, until its team resyncs.
