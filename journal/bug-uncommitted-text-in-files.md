# T65: a purge was confirmed while an uncommitted page's text was in the files

Found by an independent tester (a model). After a kill or a full disk in the middle of a page, the Java client had the patient's text
in its write-ahead log or, on Android, in free pages. The patient then left the team, so no page named its purge.

- **Cause.** Only deleting a row requested an erasure, and that text had never been a row.
- **Fix.** The files count as unerased after every start and every rollback, whatever happened before. The store then truncates the
  log, or with a rollback journal zeroes all free pages, and confirms nothing until that has succeeded. The TypeScript store had
  the same gap after a failed commit.
- **Rejected.** Requesting a whole erasure at each start: `sync` and `close` would fail on a full disk although nothing was removed.
- **Tests.** `ErasureHistoryTest.confirmsOnlyWithoutTextOfRemovedOrUncommittedPatients` scans the files during a seeded history of
  purges, failed commits and kills, also with Android's driver. `sqlite-suite.js`: "confirms nothing while the log…".
- **Cost.** On Android, each start writes the free pages about three times. Not measured.
