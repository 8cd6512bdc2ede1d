# A stale copy on a node's former machine made the running node exit

Found by an independent tester (a model), in the first version of [the fence of processes](bug-cloned-node.md). After all nodes had moved, one former machine started its service again.

**Cause.** The copy knew no current address, so it only announced itself to a seed. `Discovery` adopted that address unchecked, and the process that answers at a node's address wins.

**Fix.** An announced address is adopted only if the node does not answer at its current one. The copy then learns the current addresses, dials them, and is fenced.

**Test.** `IdentityTest.announcementOfACopyDoesNotRedirectThePeersOfARunningNode`.

**Cost.** A peer that has not seen the new record reaches a moved node up to 6 s later, if the old address is silent.
