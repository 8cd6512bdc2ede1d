# T22: a draft that outlived its save overwrote the saved note

Found by an independent tester (a model), in 2 of 45 reloads within 4 ms of a click on Save in the demo.

- **Cause.** The draft is in `localStorage` and the save in IndexedDB, so the draft was erased after the commit. It kept its record
  ID, and a second save wrote to the same record.
- **Fix.** A new note gets its record ID when it is saved. A draft is marked with the time of its save, and a reloaded page erases it
  if the store has that note. If the mark is lost too, the draft stays, and saving it adds a second note.
- **Tests.** `web/test/demo.test.js`, "keeps a saved note if localStorage has lost its writes…".
- **Cost.** A replacement of a held creation gets a new record.
