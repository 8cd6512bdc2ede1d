# Open: a large group cannot be reviewed or released with a small heap

The rest of T56, T59 and T60. Above a ninth of a shard's pool, 25 MiB with 384 MiB of heap, a review gets 413 and a release 409. Both name the sizes.
Nothing is lost: the writes stay held.

- **Cause.** A release is atomic, so its leader plans all writes against all their records at once, and every replica applies them in one entry.
- **Attempt.** A build without the limit, and without the plan's avoidable copies, ran on three idle nodes with 384 MiB. It released 62 MB of new
  records, and 31 MB of updates to 31 MB of records. With 62 MB of updates to 62 MB of records, two nodes ran out of heap.
- **Second attempt.** If one entry fitted the smallest heap, only the plan and the review would have to be split. So [applying now keeps fewer copies](bug-release-on-smaller-follower.md), and a follower with 384 MiB
  was run behind a leader with 4.5 GB. For a patient of three teams, it applied 62 MB of updates to 62 MB of records, and with the export running 62 MB of new records. With both the updates and the export, it ran out of heap once.
  The segment, the outbox and the export log each hold the whole release until a checkpoint, which cannot run inside an entry.
- **Decision.** The limit stays. The successes had empty caches, all replicas apply a release at the same time, and an exit is worse than a refusal.
- **To try.** Apply a release in several entries behind a marker that hides it, plan it record by record, and encode a review in parts. Pushes, purges, handoffs and backups of the patient
  must all respect that marker. Until then, a leader could also ask its followers for their limits.
- **Test.** `cases/memory/release_of_largest_group`, which is expected to fail.
