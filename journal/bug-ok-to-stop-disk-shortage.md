# `ok-to-stop` approved a stop after which every push was refused

Found by an independent tester (a model). One of the remaining nodes had 900 MiB free. It was a gap in the fix of T107.

**Cause.** `isCaughtUp` knew only the log's limit of 256 MiB, but new data is refused below `limits.minFreeDiskMegabytes`.

**Fix.** A node's heartbeat reports its disk shortage, and its replicas then do not have `isCaughtUp`, even if they lead.

**Test.** `RefusalTest.replicaWithDiskShortageIsNotCaughtUp`.

**Cost.** One more byte for each replica in a heartbeat.
