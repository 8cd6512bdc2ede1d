# The export of a ledger with millions of field names exhausted the smallest heap

Found by an independent tester (a model). A patient's held writes had 64 MiB of names in `overwriteFields`, `wholeRecords` or `after`. After the purge of one record, its export stopped two of three nodes with 384 MiB.

- **Cause.** Those names stay in the image row as hashes, which do not compress, and each was boxed when decoded. The export holds the row's pieces, the joined row and the decoded ledger at once.
- **First fix.** A ledger keeps the hashes unboxed (`UnboxedHashes`) or encoded. Two of the three rerun scenarios still exited.
- **Second fix.** A heap dump had 81 pieces of exactly 1 MiB, and with its header each takes two regions of G1. The export's pieces are now 1 KiB smaller. The two scenarios then passed twice each.
- **What remained.** A developer (a model) ran exports during sweeps, whose folds need their own copies of the row. The node exited in 6 of 6 runs. Sweeps alone pass.
- **Failed attempt.** Decoding under the lock of large folds. The node still exited in 3 of 3 runs, so it was undone.
- **Third fix.** [One budget](memory-budget.md#the-export-during-a-fold) lets loads, folds and exports of such a patient run one at a time.
- **Tests.** Two scenarios of `cases/memory/held_writes_with_many_dependencies` fail without the fixes. So does `cases/memory/export_during_fold_of_large_ledger`.
- **Cost.** A load copies the basis of each held write. The main job was not measured again.
