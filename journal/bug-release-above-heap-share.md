# Open: a large group cannot be reviewed or released with a small heap

The rest of T56, T59 and T60. Above a ninth of a shard's pool, 25 MiB with 384 MiB of heap, a review gets 413 and a release 409. Both name the sizes.
Nothing is lost: the writes stay held.

- **Cause.** A release is atomic, so its leader plans all writes against all their records at once, and every replica applies them in one entry.
- **Attempt.** A build without the limit, and without the plan's avoidable copies, ran on three idle nodes with 384 MiB. It released 62 MB of new
  records, and 31 MB of updates to 31 MB of records. With 62 MB of updates to 62 MB of records, two nodes ran out of heap.
- **Decision.** The limit stays. The two successes had empty caches, all replicas apply a release at the same time, and an exit is worse than a refusal.
- **To try.** Apply a release in several entries behind a marker that hides it, plan it record by record, and encode a review in parts.
- **Test.** `cases/memory/release_of_largest_group`, which is expected to fail.
