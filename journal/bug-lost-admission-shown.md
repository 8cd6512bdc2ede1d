# T74: a following client kept showing a lost admission

Found by an independent tester (a model). The TypeScript client admitted a patient, who was reassigned. A resync replaced the removal, and the patient stayed visible.

**Cause.** A stream checked only the writes that were applied before its request. It pushed a missing one again, and never checked the new result.

**Fix.** A missing write without a copy is retained, which hides it, and gets a status call. A stream is opened again at a heartbeat if an applied write is still missing.

**Test.** `removals.test.js`, and the case `lost-admission-shown-while-following`.

**Cost.** None.
