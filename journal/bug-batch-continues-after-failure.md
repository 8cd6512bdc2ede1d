# `admin batch` purged a patient after its legal hold had failed

A developer (a model) found it by reading the command. Release 0.3.0 has it too.

## Cause

- The command sends 2,500 lines at a time. The server stops a target's calls after a 503 only within one request, so the next request ran them.
- A legal hold that got 400, or 403 for its scope, stopped nothing, even within one request.

## Fix

`BatchOrder` finds each line's target with the server's routes. The command sends no line whose target has had a 5xx status, or that names a team whose
creation has. In the server and the command, a legal hold that fails with any status but 404 and 409 stops the later calls of its patient.
A line that is not JSON, or whose path is wrong, has no target and stops nothing. An independent tester (a model) showed that the first fix missed a hold with a wrong or no method,
whose route was never found. Such a call now counts by its path, also with an unknown query, which a second tester found (case `purge_after_legal_hold_with_query`).

## Rejected

Ending the command after the first request with a 503. One unavailable partition would then block every later revoke of the file.

## Test

`AdminCommandTest.batchSendsNoCallThatFollowsAnUnfinishedOneOfAnEarlierRequest` and `AdminCommandIT.batchPurgesNothingAfterARefusedLegalHold`

## Cost

The skipped lines are errors, and need another run.
