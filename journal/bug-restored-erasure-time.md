# A restored purge claimed to be erased when it was fenced

An independent tester (a model) saw it. Release 0.3.0 has it too.

**Cause.** A purge is archived when it is fenced, and its erasure only by a later snapshot. The restore filled the missing `erasedAt` with `fencedAt`, when the disks still had the data.

**Fix.** At feature level 4, it is the time of the restore's log entry.

**Test.** `RestoreTest.purgeWithoutAnArchivedErasureIsErasedAtTheRestore`

**Cost.** A purge that the old cluster erased after the snapshot shows a later time than its first erasure.
