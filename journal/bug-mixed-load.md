# T52: mixed load stopped a node with the smallest heap

Found by an independent tester (a model). Pushes, pulls and reassignments of eight patients of 30 MB stopped a node with 384 MiB.

- **Cause.** Not isolated. The load has the uncharged messages of [T41](bug-shared-patient-crash-loop.md), the concurrent folds of
  [T44](bug-concurrent-folds.md) and the buffers of [T54](bug-thread-buffers.md).
- **Fix.** None of its own.
- **Evidence.** One run of the tester's case `mixed_load_on_smallest_heap` on 0.3.0, on 4 cores, logged 27 memory shortages and no
  exit. Four runs with those fixes logged 0 to 3, and no exit. The load is random, so the project's tests are those of the three bugs.
