# A restore lost a reviewer's copy whose original was purged

Found by an independent tester (a model). One stream of the backup lagged. The patient got a change and moved, a reviewer copied a held write into the chart, and the discarded
original was purged. After the restore, the text was neither in the chart nor held, and the tablet's replay got `write_purged`.

- **Cause.** `PatientArchive` held a copy after a gap under the key of its original, and then applied the purge of that key.
- **Fix.** If the archive has that purge, the copy is held under its own key. It also survives a repeat of the purge.
- **Rejected.** Skipping the purge, because the operator's repeat would still erase the text. An own key for every copy, because its author would be told `discarded` while the copy is not in the chart.
- **Limit.** If the archive lacks the purge, the operator's repeat of it erases the held original, as asked. The manual now says to repeat the copy first.
- **Wrong guess.** The test first released the restored write, but one that is `base_lost` can only be copied.
- **Test.** `RestoreTest.holdsACopyThatFollowsAMissingChangeAfterThePurgeOfItsOriginal` fails without the fix. The tester's script passes.
- **Cost.** None.
