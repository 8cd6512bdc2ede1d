# An outdated revoke of a suspended user exited with 0

**Found by** an independent tester (a model). Promise O3. The command printed "is not a member", and the access returned at the resume.

**Cause.** The response had only `isMember`, which is false during a suspension.

**Fix.** From feature level 4 on, the directory gives that revoke its own status, so a repeat gets the same result. The response has `isSuspended`, and the command and a batch count it as a failure.

**Test.** `cases/operations/outdated_revoke_of_suspended_user`, which failed before the fix.

**Cost.** A further stored status.
