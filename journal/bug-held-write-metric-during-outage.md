# `epochsync_held_writes` was 0 during an outage

A developer (a model) reproduced it from a tester's lead. Release 0.3.0 has it too.

**Cause.** Each node reported 0 unless it led partition 0 and had finished a count, which needs every partition. A failed count was repeated only after a minute.

**Fix.** Both meters are absent on a node without a count, and a failed count is repeated after 5 s. NaN would have broken a `sum` over the nodes.

**Test.** The case `held_write_metric_during_outage`. `ApiTest.exportsEveryMetricThatTheAlertRulesAndTheManualName` now waits for the first count.

**Cost.** A dashboard shows no value instead of 0.
