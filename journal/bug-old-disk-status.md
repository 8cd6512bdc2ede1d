# T92: a purge read `erased` while an old disk had its data

Found by an independent tester (a model). It lasted until the next periodic check, and through the sweep that followed.

**Cause.** The status used only the stored stage, and disks were checked once a minute.

**Fix.** The status and the listing of an erased purge ask the sweep coordinator, which checks the disks at most twice a second. A node that fails is pending for every erased purge until the full sweep ends.

**Test.** `ErasureTest.purgeIsNotErasedWhileAnOldCopyOfADiskHasItsData`.

**Cost.** Those calls need the leader of partition 0, and wait up to 0.5 s for a silent node. A status can return from `erased` to `fenced`.
