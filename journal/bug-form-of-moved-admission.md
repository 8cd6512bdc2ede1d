# Open: after an undeclared restore, a note from an admission's form is rejected if its patient had moved away

An independent tester (a model) found it. Release 0.3.0 has it too.

## Cause

The [fix for such forms](bug-form-of-admission-rejected-after-restore.md) needs a copy of the patient. This write has none, and its form has neither a history nor a team.

## Left to try

Keeping the admission's team in the form. No fix was attempted.

## Test

The case `form-of-moved-admission`, which is expected to fail
