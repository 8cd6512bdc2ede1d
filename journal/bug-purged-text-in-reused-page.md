# T66: a purge was confirmed while its text was in a reused page or an expired write

Found by an independent tester (a model). The TypeScript store kept the text in the unused end of an overflow page, and in the deleted
row of a retained write.

- **Cause.** The rewrite moved rows into free pages first, and zeroed the remaining ones afterwards. A write that expired while it
  awaited its status call was deleted without an erasure.
- **Fix.** The rewrite zeroes all free pages first, so no live page has earlier content. Any commit during a rewrite makes another
  one due. Every new purge requests an erasure, with or without a copy. In both clients, the table of writes itself requests one
  when it deletes a write that awaits a status call, whatever deletes it.
- **Tests.** `sqlite-suite.js`: "has no remnant of a row whose earlier values…", a seeded history with interrupted rewrites;
  `erasure-requests.test.js`; `ErasureHistoryTest.erasesWriteThatIsDeletedBeforeItsStatusCall`.
- **Cost.** A SQLite store of an earlier release is rewritten once when it opens, because it may have such text. `user_version` is 2
  afterwards. Not measured.
