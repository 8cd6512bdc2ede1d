# K8: a revoked device kept an admission that no page had delivered

Found by an independent tester (a model). The Java client received `device_revoked` without a valid token, and still had the text of an acknowledged admission 30 days later.

**Cause.** The removal of a team updated only the writes of patients with a copy. The admission stayed applied and was never retained, and only retained writes are erased.

**Fix.** The removal also retains the team's applied writes whose patient has no copy, as in TypeScript.

**Test.** `ReplayTest.deviceRevocationErasesUndeliveredAdmission`.

**Cost.** None.
