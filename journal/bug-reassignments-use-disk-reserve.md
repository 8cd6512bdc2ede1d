# Concurrent reassignments use the disk's reserve (open)

An independent tester (a model) found it. Eight patients of 7 MB were assigned to 64 teams at once, on disks of 1,200 MiB. The disks fell to
between 25 and 80 MiB, and the removal of those patients from all teams then got 503. Pulls of another team went on.

- **Cause,** by reading. `CopyAdmission.findHandoffRefusal` compares each handoff alone with the announced free space, and reserves nothing.
- **Not fixed.** No fix was tried. A handoff could keep a `Grant` for its remaining copies, as a push does.
- **Test.** `cases/memory/reassignments_use_disk_reserve`, which is expected to fail.
