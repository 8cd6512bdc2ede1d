# T94: the upgrade of one store unlisted another

Found by an independent tester (a model). Two stores of a device used a client that sends no `store`. After one was upgraded and confirmed a
purge, the other had the data and was not in `pendingDevices`.

**Cause.** Such stores share one row, which the first pull with a cursor and a store ID deleted.

**Fix.** From feature level 4 on, the row stays. The server cannot know how many stores it stands for, because earlier releases did not
count them.

**Test.** `DeviceRegistryTest.upgradedStoreKeepsTheOtherOldStoresOfItsDeviceListed`, and the case `upgraded_store_unlists_sibling`.

**Cost.** A device that has pulled a team with a client of 0.1.0 or 0.2.0 keeps an entry without `store` in `pendingDevices` after its
upgrade, like a deleted store.
