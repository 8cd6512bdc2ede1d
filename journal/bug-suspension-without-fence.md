# T26: a suspension depended on its caller

Found by an independent tester (a model). After the called node died or the caller disconnected, the user was listed as suspended, but still
read charts, purged, and ended the suspension.

**Cause.** Only the called node sent the command that clears each replica's cache of administrators, after the directory had finished.

**Fix.** From feature level 4 on, the directory sends `Message.SetSuspension` to every partition, and awaits the reports and fences as
replicated progress, like the revocation of a shared device. The node's own fence is gone.

**Test.** `SuspendedAdministratorTest.suspensionClearsTheCachesAfterTheCalledNodeHasDied`, and the case `suspension_without_fence`.

**Cost.** A new message. While any partition is down, a suspension stays unfinished as before, and now the later calls on that user,
including the resumption, wait for it. Speed was not measured.
