# R10: a note from a form of a new patient was rejected after a restore

Found by an independent tester (a model). A form was opened after an admission and saved after a page had delivered the patient. An undeclared restore lost the admission. Both clients pushed the note first, and it was rejected as `forbidden`.

**Cause.** `createPatient` depended on the copy at the time of the save, but the history comes from the form. This write had neither. The earlier fix (d2de0ba5) covered only saves without a copy.

**Fix.** A write has `createPatient` if the store has a copy and its form showed only own writes. The server still refuses a purged patient, and never changes the teams of an existing one.

**Not chosen.** With the copy's history instead, base version 0 would state that the author had seen imported values.

**Test.** `cases/devices/form-of-admission-rejected-after-restore` fails without the fix in Java, Node.js and Chromium, in the scenario that pushes the note before a cursor closes the cluster. `ReplayTest.formOfAdmissionCreatesThePatientButDoesNotShowItAfterResync` also checks that the write does not show a removed patient.

**Cost.** After such a restore, the note can get a lower version than the replayed admission, and creates the patient in the team of its copy. Speed was not measured.
