# A purge read `erased` while `store-corrupt` kept its text

An independent tester (a model) found it on a node that had lost its log and a table file, and whose replicas had moved while it was down.

**Cause.** Only the deletion or erasure of a replica deleted the corrupt store, and this node knew of none.

**Fix.** Every sweep deletes it on every node. A sweep starts only after each partition has had a leader, so the files are no only copy.

**Test.** The case `quarantined_store_outlives_erasure`.

**Cost.** None.
