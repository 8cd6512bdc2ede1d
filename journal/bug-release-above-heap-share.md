# A large group could not be reviewed or released with a small heap

Fixed by [planning in ranges and applying in parts](memory-budget.md). This page has the attempts before that.

The rest of T56, T59 and T60. Above a ninth of a shard's pool, 25 MiB with 384 MiB of heap, a review gets 413 and a release 409. Both name the sizes.
Nothing is lost: the writes stay held.

- **Cause.** A release is atomic, so its leader plans all writes against all their records at once, and every replica applies them in one entry.
- **Attempt.** A build without the limit, and without the plan's avoidable copies, ran on three idle nodes with 384 MiB. It released 62 MB of new
  records, and 31 MB of updates to 31 MB of records. With 62 MB of updates to 62 MB of records, two nodes ran out of heap.
- **Second attempt.** If one entry fitted the smallest heap, only the plan and the review would have to be split. So [applying now keeps fewer copies](bug-release-on-smaller-follower.md), and a follower with 384 MiB
  was run behind a leader with 4.5 GB. For a patient of three teams, it applied 62 MB of updates to 62 MB of records, and with the export running 62 MB of new records. With both the updates and the export, it ran out of heap once.
  The segment, the outbox and the export log each hold the whole release until a checkpoint, which cannot run inside an entry.
- **Third attempt.** A build without the limit planned on a draft that shares the values of the image, encoded a review one write and one record at a time, and kept no feed blocks of a large checkpoint
  for the cache. Three idle nodes with 384 MiB had a patient of three teams and the export running:

  | Updates, to as many existing records | G1 region | Review | Release |
  | --- | --- | --- | --- |
  | 62 of 1 MB | 1 MiB, the default | 200 | The leader exited. |
  | 116 of 530 KB | 4 MiB | 200 | The leader exited in both runs with a review. One run without a review passed. |
  | 600,000 of 40 bytes | 4 MiB | The node exited. | |

  The one exit with a stack trace was in the checkpoint, whose atomic batch has the release as feed blocks, as a journal and as export rows, while the segment and the outbox have it too.
  Small records need their objects in the plan, however few copies their values have. So no removal of copies suffices.
- **Smaller followers.** A leader [refuses what a replica's heap does not permit](bug-release-on-smaller-follower.md). It cannot know of a node that is added, or started with a smaller heap, while the release
  is still in the log. Such a node applied 62 writes of 1 MB with 384 MiB, and exited in 3 of 3 runs on 116 writes of 530 KB with the export running.
- **Decision then.** The limit stayed. The successes had empty caches, all replicas apply a release at the same time, and an exit is worse than a refusal.
- **Test.** `cases/memory/release_of_largest_group`.
