# T92: a purge read `erased` while an old disk had its data

Found by an independent tester (a model). It lasted until the next periodic check, and through the sweep that followed.

**Cause.** The status used only the stored stage, and disks were checked once a minute.

**Fix.** The status and the listing of an erased purge ask the sweep coordinator, which checks the disks after the call has arrived. Concurrent calls share a check. At first they also shared the result for 0.5 s, which hid a simulated node that was ready on its old disk after 0.2 s. A node that fails is pending for every erased purge until the full sweep ends.

**Test.** `ErasureTest.purgeIsNotErasedWhileAnOldCopyOfADiskHasItsData`.

**Cost.** Those calls need the leader of partition 0, and wait up to 0.5 s for a silent node. A status can return from `erased` to `fenced`.
