# The repeat of an import that skipped a patient had another result after its purge

Found by an independent tester (a model). `already_exists` became the error "was purged". No data changed. It was a gap in the fix of T105.

**Cause.** The directory stored the outcome of a filled patient, but not of a skipped one.

**Fix.** It stores that outcome too. A first version missed the further lines of a skipped patient in one import.

**Test.** `RepeatedCallTest.repeatedImportSkipsThePatientAgainAfterItsPurge`.

**Cost.** One more commit for each skipped line that has records, if the import has a key. Speed was not measured.
