# replaceWrite withdrew a held write, and then refused its replacement

An independent tester (a model) found it in both clients, with an edit above 1 MiB. The call threw a validation error, but the original had left the reviewers' queue.

**Cause.** The size was checked only when the edit was queued, after the withdrawal.

**Fix.** The call builds the mutation once before the withdrawal, without storing it. A store can still fail afterwards; the application then has the edit, and can repeat the call.

**Test.** `ReplacementTest.withdrawsNothingIfTheEditIsNotStored`, and `replacements.test.js`.

**Cost.** The edit is encoded twice.
