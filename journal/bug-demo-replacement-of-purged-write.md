# T88: the demo kept and saved the text of a purged write

Found by an independent tester (a model). After Replace on a held note, a reviewer discarded and purged the note. The tablet said
"erased", but the form kept the text, and Save put it in the chart.

- **Cause.** `erasePurgedDrafts` asked only about the draft's record, not about `replacedKey`.
- **Fix.** It asks about that key, also just before a replacement is saved. A discard erases an unchanged copy at once. An edited
  copy stays until the purge, and the log says so.
- **Tests.** `web/test/demo.test.js`, "erases the unchanged copy…" and "erases the edited copy…".
- **Cost.** Saving a replacement always needs the server.
