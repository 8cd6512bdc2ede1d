# A node with a full disk stayed ready while it refused every pull

Found by an independent tester (a model). With 200 MiB free, each pull waited 3 s and got 503, and the status was settled.

**Cause.** Leaders send no entries to a follower below 256 MiB unless a majority needs it. The follower could not tell, because a heartbeat's commit index is capped at the entries sent.

**Fix.** The heartbeat says that committed entries are withheld. For the next 2 s all replicas of that node wait, because an idle partition would otherwise keep it ready. A full node that a majority needs gets its entries, and stays ready.

**Test.** `RecoveryTest.nodeWithFullDiskIsNeitherReadyNorSettled`.

**Cost.** One more flag in a Raft heartbeat. Replicas of such a node are not moved for balance; a drain still moves them.
