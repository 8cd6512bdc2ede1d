# Held writes with many dependencies exhausted the heap

Found by an independent tester (a model). One tablet's writes, each with 50,000 short keys in `after`, stopped two of three nodes with 384 MiB, and again after their restart.

- **Cause.** A dependency counts its key and 8 bytes towards a patient's 64 MiB, but needs about 70 bytes when decoded. Each load of the ledger decoded all of them.
- **Fix.** A ledger keeps the dependencies of a write encoded (`EncodedSources`). `HeldGroups` indexes only those on held writes, and a review's input counts the objects of the others.
- **Rejected.** Counting the decoded size towards the 64 MiB. That lowers the limit, changes the apply path, and leaves the ledgers that 0.3.0 has stored.
- **The same kind.** A developer (a model) then found two more faults with such ledgers:
  - A push searched the patient's buffer once for each key in `after`, on the state thread. 50 writes with 2,000 dependencies each got no answer in 120 s. A view now searches 8 MiB in all, and then loads the ledger.
  - The tablet's listing planned every own write, and got 503 for 150 s on three nodes. It now omits `conflicts` above 500,000 dependencies.
- **Names.** See [the export of such a ledger](bug-export-of-large-ledger.md).
- **Tests.** `cases/memory/held_writes_with_many_dependencies` and both tests of `ManyDependenciesTest` fail without the fixes. The tester's two failing scenarios pass.
- **Cost.** A review or release of writes with over two dependencies for each record reaches its limit earlier. A load encodes dependencies again. The main job was not measured again.
