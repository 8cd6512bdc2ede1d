# One cut link blocked revokes and shared writes

An independent tester (a model) found it. With the link between two of three nodes cut, every partition kept its leader and a majority, but 2 or 3
of 10 revokes and a write to a shared patient failed for the whole 30 s.

**Cause.** Leaders call each other directly, and nothing moved either of them.

**Fix.** A request names the nodes that have failed its caller in the last 5 s. A follower whose leader is among them relays the request, once.

**First attempt.** Another independent tester (a model) cut one direction only. The follower still heard its leader, and never asked another replica. Every second attempt now does.

**Rejected.** Moving a leader needs a report of each pair's link to the controller.

**Test.** `CutLinkTest`, for each of the three links, in one direction and in both.

**Cost.** Two more bytes or three for each request between partitions. While a link is cut, a shard tries it again every 5 s, which delays those requests by
1.5 s. Requests to the controller are not relayed. Speed was not measured.
