# Open: concurrent calls on large ledgers can still exhaust the smallest heap

Found by CI on an overloaded machine: the scenario "concurrent calls on patients with 100,000 held writes" of `cases/memory/small_requests_with_large_loads` ended with an `OutOfMemoryError`. [Its first fix](bug-concurrent-ledger-loads.md) is incomplete.

- **Attempt.** A developer (a model) ran that scenario 20 more times, and none exited. Of the 14 runs with a log of collections, two kept over 370 of 384 MiB after full collections late in the scenario; the others stayed below 290 MiB.
- **Cause.** Not found, and no fix was tried. The size fits several decoded ledgers of about 60 MB at once, which `LoadAdmission` should prevent. A heap dump of such a run is the next step.
- **Test.** That scenario is unchanged. No deterministic test shows the bug, so it has no expected failure.
