# Handoffs used too much of the disk's reserve, or waited with enough space

Independent testers (models) named these as leads, and a developer (a model) followed them.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| A wave of small reassignments filled a disk. | A handoff of up to 4 MiB never waited, because it would have blocked removals. | [It no longer does](bug-waiting-handoff-blocks-purge.md), so it leaves 224 MiB. | `WaitingHandoffTest.smallHandoffLeavesHalfOfTheReserve`, `cases/memory/small_handoffs_use_disk_reserve` |
| More than three nodes could reserve more than a disk has. | Each reserves a third, and a transfer never checked the space again. | Each chunk checks the floor. | `CopyAdmissionTest.runningHandoffStopsAtItsFloor` |
| A handoff waited with 1.2 GiB free. | It needed 24 times the patient's size for four copies. | It then sends single copies. They leave 640 MiB, because 448 MiB had [failed](bug-shared-imports-use-disk-reserve.md). | `CopyAdmissionTest.handoffSendsOneCopyAtATimeIfItsShareHasNoSpaceForMore`, `cases/memory/reassignments_use_disk_reserve` |

**Cost.** Below 224 MiB of free space, every reassignment that copies a patient waits. Its removals take effect at once.
