# T119: a node with a lost node's URL was called unreachable

Found by an independent tester (a model). Clients abandoned their requests to it.

**Cause.** `PeerMonitor` watched the first node with that URL.

**Fix.** It watches the URL, and probes every node that has it.

**Test.** `PeerMonitorTest.nodeThatHasTheUrlOfADeadOneIsLive`.

**Cost.** None.
