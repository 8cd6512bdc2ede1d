# Layers, tags and one retry

## Problem

26 of the 32 packages in `core` and `cluster` were in dependency cycles. A graph of classes, computed from the sources, had one cycle of 47 classes in `core` and one of 42 in `cluster`.
Renaming was unsafe too: the tag of a stored variant was the hash of its class name.

## Tags

Each variant now has a `@Tag` with its former hash. As a proof, a program generated 2,000 seeded values for each of the 393 types that a codec reaches, and hashed their encodings with the jars of 0.4.0
and with the new classes. All hashes were equal. It could not construct `Command.EncodedPush`; `ReleasedDataIT` opens logs of every release.

| Option for enums | Outcome |
| --- | --- |
| Look up each constant's tag when encoding | Rejected. Handwritten codecs pack ordinals into bit fields on the write path, and would need a table each. |
| The tag must equal the ordinal | Chosen. It costs nothing at run time, and a reordering fails the build. A constant can never be deleted. |

The enums of `consensus` have no tags, because that module does not depend on `protocol`. `EnumOrderTest` pins their order.

## Layers

Most cycles came from where a class was, and not from what it used. The root packages held both the classes that assemble everything and the configuration that everything reads.
Moving about 60 classes left these dependencies, which needed code:

| Dependency | Replacement |
| --- | --- |
| A replica's classes on `PartitionRouter` | The interface `LeaderCaller` |
| `PartitionLeader` on `SweepCoordinator` | The interface `LeaderTask` |
| A replica on `ShardEraser`, `LeaseHolder` on `LeaseGrantor`, `BulkLoad` on `ReaderBalancer`, `ShortageGuard` on `PartitionReplica` | One function each |
| `DeviceSync` on `Partition` | Its factory became `PullClassifier` |

Rejected:

- **Separating each `PartitionCall` from its handler**, so that routing lies below the replica. Every call would be declared in two places, and no further cycle would go.
- **A package for the leader.** Handlers reach it through `PartitionReplica.getLeadership`, which would have become a cast.
- **Keeping `core.migration`.** The old rules and the current ones call each other, so an interface would only have hidden that.
- **Import rules in `pom.xml`.** They miss a new package. ArchUnit finds cycles in the class files, and needs no list of exceptions.

**Cost.** About 50 members became public. `data.replica` grew, and `PartitionReplica` still has 18 constructor parameters.

## Retries

Tasks had their own fixed delays, from 20 ms to 2 s, and some never logged a lasting failure. `Retrier` has three policies. Their maximums are low, because the router has already retried for the request
timeout when most failures arrive, and a longer delay would add to the recovery from a failover. There is no jitter, as before: each task has one attempt in flight. The effect on speed was not measured.
Loops that poll for a condition keep their intervals: `CloneCheck` and `ClusterFormation` also repeat after a success, at rates that depend on the number of nodes.
A failed heartbeat is repeated after a sixth of the heartbeat interval, which grows with the cluster. A fixed `Backoff` would let 1,000 nodes overload a new controller, so that delay stays.

## Programs older than 0.4.0

The server converted changes to states for the clients of 0.1.0 and 0.2.0, and export pages for 0.3.0. It now refuses them record data.

The first plan was to treat such a client like one without a token, which gets only removals. That fails when the whole team must be resynced. A resync without a state makes a 0.3.0 client
[erase the writes that it keeps for a replay](bug-old-clients-erase-at-resync-page.md), and withholding the resync leaves it showing patients that it may have lost. So that one page keeps its states, and the next pull is refused.
In one run outside CI, the Java client of 0.3.0 synced with a node of 0.4.0. After the upgrade of that node, it pushed a note, lost a reassigned patient, followed a resync and a revoke, and reported the 503 with its cause.

## Modes

`ClusterNode` had three nested checks of whether a service may be used. They are now one ordered `ClusterMode`, and each service names its first mode.
A declaration on each route was rejected at first, because a route reaches the cluster only through a service. But the modes of a route were then known only by reading its handler and its user check, and a route without a service had none.
`ApiRoutes` is now a table of groups with their first modes, without a default. The services keep their check, through the same function: a queued push fetches its service again after its admission, and the simulation has no routes. If the two disagree, the later mode applies.
The shards still check for a closed cluster themselves, because it can close during a stream.

## Health

A replica's wait reason and the heartbeat's `NodeFaults` each read the log and the store themselves. Both now come from `DiskHealth`, so readiness, `ok-to-stop` and repairs have one source, and no byte of a heartbeat changed.
Admission supplies its `hasShortage`, and keeps its own announcements, because refusals must work without the controller. Speed and pressure stay separate: they move leaders, and never make a node unready.
