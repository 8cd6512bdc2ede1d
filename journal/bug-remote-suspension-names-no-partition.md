# A suspension named its pending partitions only on one shard

**Symptom.** While a partition is unavailable, a suspension fails after 8 s, and its error should name that partition. It said "node 1 did not respond" unless the user's
directory was on the shard that had received the call. The test passed because its seed chose such a user, and failed when other messages changed the random draws.

**Cause.** The directory and its caller had the same timeout, so the directory's answer always came too late.

**Fix.** The directory answers 100 ms earlier, and the router does not repeat a call in its last 200 ms.

**Test.** `PartitionOutageTest.suspensionTakesEffectAndNamesThePendingPartition` now has a user of each available partition.
