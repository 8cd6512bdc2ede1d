# `replaceWrite` lost its edit, or could never save it

An independent tester (a model) found both in the demo. After a reload or a lost answer during the call, the held write was discarded and the edit was nowhere.
After a reassignment, each save failed with 403, although the form promised a review.

**Cause.** Both clients withdrew first and stored the edit afterwards, so only memory had it in between. The withdrawal needs access to the patient, and a push does not.

**Options.** Queuing the edit first applies it even if a reviewer has just released the original, so a new note is in the chart twice. A server call that does both needs a new
kind of mutation, and the client must still store the edit first.

**Fix.** The edit is stored in the state `replacing`. The uploader of its patient repeats the withdrawal, so the queue's order, backoff and deferral apply to it. That order also
covers a restore: the held write is replayed before its withdrawal is repeated. Once the edit is stored, the call fails only if the edit is rejected or wiped, because an
application repeats a failed call, and would save the edit twice.

**Test.** The fixtures `replacement-*.json`, `ReplacementTest`, `replacements.test.js`, and two steps of `demo.test.js`.

**Cost.** An unanswered withdrawal delays the later writes to its patient. Both store formats are raised, because release 0.4.0 would push such an edit at once.
