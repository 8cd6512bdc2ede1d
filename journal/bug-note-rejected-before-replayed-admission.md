# R10: a note on a lost admission was rejected as forbidden

Found by an independent tester (a model). An admission was acknowledged, the link failed before the next pull, and an undeclared restore lost the admission. Both clients pushed a later note first, and it was rejected.

**Cause.** After the admission's result, new writes had no `createPatient`. Without a copy they have no history either, so the server saw an ordinary write to an unknown patient.

**Fix.** New writes keep `createPatient` until a page delivers or removes the patient, like the writes that are saved while the admission is queued.

**Test.** `ReplayTest.writeAfterUndeliveredAdmissionCreatesThePatient`, and the fixtures `offline-admission` and `delivered-admission`, whose third write now expects `createPatient`.

**Cost.** After such a restore, the note can get a lower version than the replayed admission. Speed was not measured.
