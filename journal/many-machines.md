# The storm on many small machines

## Questions for separate machines

1. With copysets and quiescent groups, what does a one-core server spend on the live load and the storm? On one machine, packets cost almost nothing.
   Thirty servers at scale 0.25 have the load of each of 120 at full size, and are the smallest cluster in which a node's peers are a small part of all.
2. Do 120 servers then reach a p99 of 30 s, and does a cluster of 1,000 machines form and complete a storm?
