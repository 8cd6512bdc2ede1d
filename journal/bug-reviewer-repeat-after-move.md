# A team reviewer's repeated decision got 404 after the patient had moved

Found by an independent tester (a model). The call had put the write into the chart, and its response was lost.

- **Cause.** Both the directory and the home checked the current teams before they looked for the result.
- **Fix.** A call that passes the check records that with its idempotency key, and its repeat passes too. The home then returns the
  results if all writes are decided, and never decides for a former team.
- **Rejected.** Admitting every reviewer of a former team, which would have told them the decisions of the new team.
- **Test.** `TeamReviewTest.repeatedDecisionGetsItsResultAfterThePatientHasMoved`.
- **Cost.** Two more log entries for a team reviewer's decision that has a key. It was not measured.
