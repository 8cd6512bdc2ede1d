# A removed patient's note was rejected after a restore

Found by an independent tester (a model). A form was saved after the removal of its patient, and a restore lost that patient. The note was rejected as `forbidden`, so no reviewer got it.

**Cause.** Without a copy, both clients sent no `team`, which the server needs to hold a write to an unknown patient.

**Fix.** They send the team of the form's history.

**Test.** The fixture `form-of-removed-patient`.

**Cost.** None.
