# K8: a revoked device kept an admission to a team that it had never pulled

Found by an independent tester (a model). The Java client pushed an admission to a new team, and the link failed before that team's first pull. The text was still stored 30 days after another team reported `device_revoked`. TypeScript erased it.

**Cause.** The revocation erased only retained writes, and a team's removal retained only that team's writes. A team without a cursor gets no removal.

**Fix.** `device_revoked` from any team retains, and then erases, every applied write whose patient has no copy.

**Test.** `cases/devices/revoked-device-keeps-admission-to-new-team`.

**Cost.** No change to a format or the protocol. Speed was not measured.
