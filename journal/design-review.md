# Design review

The goal: a newcomer finds each concept in one place, and no logic is written twice. The production code of `core`,
`cluster` and `server` (without most of `server.tls`) was read line by line. The other modules were only scanned for
repeated code, equal class names, unused methods, long methods and tests without assertions.

## Bugs

All six were found by reading, and then reproduced before they were fixed. The simulation could not find the first
four: its inputs are small, and it does not count CPU time. Each of those needs only requests within the documented
limits.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| The write after a large record purge blocks the state thread. | Loading the patient scanned all field stamps and key outcomes once for each purged record. | Collect the purged records, and erase them in one pass before the next read. | `HomeLedgerTest` |
| A large record purge blocks it if the patient has many held writes. | Every held write was decoded and indexed again for each record. | Once for each purge. | `HomeLedgerTest` |
| A large import blocks it, and then fails with 503. | All creations started in one task, and so did their 8 s timeouts. | Batches of 2,000 patients. | `LargeImportTest` |
| A revoked device can fill the heap. | Held writes were limited by the bytes of their operations. 64 MiB permit 16 million writes of 4 bytes, and every replica keeps a summary of each in memory. | At most 100,000 for a patient. | `HeldWriteLimitTest` |
| A closed replica stays in memory. | A future runs its callbacks in no defined order. The partition's cache entries were discarded first, and a build that had just finished was cached afterwards. Its key refers to the replica's state. | A store job ends after the callbacks of its result. | `SharedBuildsTest` |
| An exception in an HTTP handler resets the connection and never releases the request. 32 of them lock a device out of a node. | Only the handler's future released the request, and there was none. | The exception fails the future, so the answer is 503. | `OverloadTest` |

One run each, on one node with 4 partitions and a heap of 1 GiB, on 2 cores of a busy machine:

| Input | Before | After |
| --- | --- | --- |
| The write after a purge of 10,000 records with 16 fields each | no answer in 90 s | 0.68 s |
| That purge, with 5,000 held writes and the first fix | no answer in 20 s | 0.93 s |
| An import of 210,000 empty patients (7.9 MiB) | 503 after 14.1 s | 200 after 14.4 s |
| The slowest write during that import | 3.6 s | 0.14 s |

The purges were the worst: every replica applies the same entry, so all would stall together, with all their other
partitions. `HomeLedgerTest` checks that the single pass erases the same data. No test bounds its time.

## Structure

| Finding | Change |
| --- | --- |
| `cluster.data` had 50 classes. | Seven subpackages of 3 to 9 classes. |
| Futures were composed by two classes in two modules, and the control plane imported one from the data plane. | `consensus.runtime.Futures` |
| `cluster` and `server` each turned failures into API errors, with different messages. | `cluster.api.ApiCalls` |
| 22 peer request numbers were offsets from two constants, next to their handlers. | `cluster.RpcTypes` |
| `NodeConfig`, `Leadership` and `Discovery` each named two classes of the server. "Index" meant a log index in `IndexWaiters` and a patient index in `IndexKeeper`. | `ClusterNodeConfig`, `PartitionLeader`, `DiscoveryTransport`, `AppliedIndexWaiters`, `PatientIndexLoader` |
| Tests had four polling loops, two of them without a deadline of their own. | `core.testing.Conditions` |
| Cutting a listing, parsing `after`, appending to a list and the error for an unknown patient were repeated. | One function each. |
| No package stated its job. | A `package-info.java` in each, and a table of concepts in `docs/internals/development.md`. |
| Seven hot-path classes had no unit test for their edge cases. | Tests of `AdmissionQueue`, `PageMemory`, `SharedBuilds`, `WriteRoute`, `CopyTable`, `JournalBuffer` and `Operations`. |

No file had more than 500 lines. A search for equal runs of six lines found 232 pairs. Only 9 were identical, and the
50 longest were mostly field declarations and constructors. It found none of the repetitions above, which differed in
their wording.

## Left as it is

- **The subpackages of `cluster.data` depend on each other** through `DataContext`, and the division made 177
  declarations public. A replica owns its send gate, and the gate needs the replica's applied index. Layers would need
  interfaces with one implementation each. A flat package hid more, but did not show which classes belong together.
- **Equal class names in different modules,** such as the client's and the server's `PatientCopy`, or a Raft group's
  and a team's `Member`.
- **Three `TestCluster` classes,** which run different layers: bare state machines, Raft, and the control plane.
- **The benchmark, the fault test and the simulation have separate models.** They see different evidence, and a
  mistake in a shared model would pass all three.
- **Memory still grows with use.** The limit on held writes applies to each patient, and there is no quota for a
  device. Access logs, device registries and keys without a timestamp are never truncated.
- **A purge's status scans the team's access log once for each purged record,** on the state thread. This was not
  measured.
