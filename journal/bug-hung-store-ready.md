# A node whose store's volume hung stayed ready

An independent tester (a model) named it as a lead, and a developer (a model) reproduced it. With only the syncs below `store` blocked, the node was still ready after 40 s.

- **Cause.** The check for a hung disk watched only the log's writes.
- **Fix.** `VolumeProbe` syncs the store's directory every 5 s. After 10 s without a result, every partition replica of the node waits. Readiness, `isSettled` and `ok-to-stop` follow from that.
- **Rejected.** A timeout on the store's own calls, which also wait for compactions and for space.
- **Test.** `cases/operations/hung_store_volume`.
- **Cost.** One sync of a directory every 5 s. The node is not replaced by itself; the operator stops it.
