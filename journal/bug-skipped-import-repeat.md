# The repeat of an import that skipped a patient had another result after its purge

Found by an independent tester (a model). `already_exists` became the error "was purged". No data changed. It was a gap in the fix of T105.

**Cause.** The directory stored the outcome of a filled patient, but not of a skipped one.

**Fix.** It stores that outcome too. What remains, by reading: a second line of the same skipped patient in one import stores no outcome, so its repeat after the purge still reports the purge.

**Test.** `RepeatedCallTest.repeatedImportSkipsThePatientAgainAfterItsPurge`.

**Cost.** One more commit for each skipped line that has records, if the import has a key. Speed was not measured.
