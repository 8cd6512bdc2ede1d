# Concurrent loads of patients exhausted the heap

Found by reading (J33), and reproduced by a developer (a model): concurrent listings, status calls and discards on eight patients with
100,000 held writes each stopped a node with 384 MiB.

- **Cause.** Each operation had a limit, but a shard ran any number of them, and each pinned what it had loaded until it ended. The estimate
  of a load also omitted the objects of its held writes.
- **Fix.** `LoadAdmission` gives small and large operations a window of a sixteenth of the pool each. A full window runs one job at a
  time, that of the oldest operation. Committed entries and the pages of rosters and directories never wait for it.
- **Rejected.** Admitting whole operations, because those that share a load would each repeat it. One window, because a large patient
  would delay ordinary writes.
- **Wrong guess.** 64 concurrent pushes that each loaded four patients of 1.8 MB did not stop the old code.
- **Tests.** `LoadAdmissionTest`, and a scenario of `cases/memory/small_requests_with_large_loads`.
- **Cost.** Loads of large patients wait for each other. Speed was not measured, and the workload of J33 was not repeated.
