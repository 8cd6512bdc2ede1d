# `replaceWrite` queued its edit after a wipe

Found by an independent tester (a model). A slow listener delayed the Java callback until after `wipe`. The next user then pushed the first user's note.

**Cause.** The callback did not check that the store was still the same.

**Fix.** In both clients, `replaceWrite` fails if the store was wiped since the call. The withdrawn write stays readable for reviewers.

**Test.** `ReplacementTest.needsForcedWipeAndQueuesNothingAfterIt`, and `replacements.test.js`.

**Cost.** None.
