# T63: idle connections took the store's file descriptors

Found by an independent tester (a model). With a limit of 1,024, a sweep stopped the node.

**Cause.** Connections could take 80% of the limit, and RocksDB 4,096 files whatever the limit.

**Fix.** The store opens at most a quarter of the limit. The default connection limit leaves that, and a reserve for the log and the peers.

**Test.** `cases/operations/idle_connections_exhaust_descriptors`.

**Cost.** Fewer connections with a limit below 25,600 open files: 256 with 1,024.
