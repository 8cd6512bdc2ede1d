# R10: after an undeclared restore, a note from an admission's form was rejected if its patient had moved away

An independent tester (a model) found it. Release 0.3.0 has it too.

**Cause.** The [fix for such forms](bug-form-of-admission-rejected-after-restore.md) took the team from a copy of the patient. This write had no copy, and its form had neither a history nor a team.

**Fix.** A form names the team of its copy or else of its admission, so the rule no longer depends on the store at the time of the save. The save of an admission's form always has `createPatient`. It shows the patient only while the admission still does.

**Test.** The fixture `form-of-removed-admission`, and the case `form-of-moved-admission`.

**Cost.** A TypeScript `version` has one more member, which a draft of 0.3.0 lacks. If a restore has lost the admission and the move, the note creates the patient in the admission's team.
