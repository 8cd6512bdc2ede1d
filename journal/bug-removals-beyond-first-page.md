# T69: on a full disk, only the first page of removals arrived

Found by an independent tester (a model). Without a token, or with a `fetch` that does not stream, up to 796 of 1,000 lost patients stayed
visible.

- **Cause.** Such a response has one page, and each request presented the stored cursor. The Java client did the same without a token.
- **Fix.** After a failure of the store, both clients request the further pages with the cursor in memory, until the removals end.
  These requests confirm nothing.
- **Tests.** `hiding.test.js`: "gets one page of removals after another…"; `FullDiskTest.hidesRemovalsOfAllPagesWithoutToken`.
- **Cost.** Each failing sync downloads all unsaved removals again. Not measured.
