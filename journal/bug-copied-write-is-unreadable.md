# T89: a copied write was reported as discarded, and could be neither read nor purged

Found by two independent testers (models), through the API and in the demo.

- **Cause.** `ReviewApplier.applyRelease` dropped the held write of a copy, as discards did before feature level 3. Its result did not differ
  from that of a discard.
- **Fix.** From feature level 4 on, it is discarded like any other. Its result has a `detail` that says that it was copied, and the demo
  shows that. It cannot become `applied`, because later writes would build on it. A restore keeps it held if the copy is lost.
- **Tests.** `ReleaseTest.copiedWriteSaysSoAndStaysReadableUntilItIsPurged`, `RestoreTest.keepsAWriteHeldWhoseCopyFollowsAMissingChange`,
  and `web/test/demo.test.js`, "tells the author…".
- **Cost.** A copied write is stored twice, and counts towards the limit of discarded writes. Those that release 0.3.0 copied stay unreadable.
