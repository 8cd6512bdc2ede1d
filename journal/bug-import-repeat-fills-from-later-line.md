# The repeat of a keyed import had another result, and could store a skipped line

A developer (a model) found it with six concurrent attempts of one import: in 6 of 40 rounds, their results differed. It needs an existing patient whose first line has only purged records.

**Cause.** For a further line, the import first asks whether it can fill the patient. After another attempt's fill it cannot, so the line counted as skipped.
The next line was then tried, and after a purge of the filled record it was stored.

**Fix.** That query also looks for the line's mutation key. If the patient has it, the line is repeated as a duplicate.

**Test.** `RepeatedCallTest.importWhoseLaterLineHasFilledAPatientRepeatsItsResult`

**Cost.** One key lookup for each further line of a patient in a keyed import. Its time was not measured.
