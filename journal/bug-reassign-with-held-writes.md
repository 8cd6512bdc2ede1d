# T50: reassigning a large patient with held writes caused a crash loop

Found by an independent tester (a model). A node with 384 MiB exited, also after a restart, when a patient of 62 MB with 66 MB of
held writes changed its teams.

- **Cause.** A handoff kept all rows while it copied them into pieces. A fold copied the image row, which had the held writes, three
  times after a buffer that doubled, and kept the journal rows that it had decoded.
- **Fix.** Rows are released as they are decoded or split. `PatientImage.encodeRow` measures the ledger and allocates the row once.
  The folds of exports above 16 MiB run one at a time with those of checkpoints.
- **Test.** `cases/memory/reassign_with_held_writes`.
- **Cost.** A fold encodes its ledger twice, and copies its image less. Not measured.
