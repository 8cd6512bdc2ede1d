# A large release stopped a follower with a smaller heap

Found by a developer (a model), during an attempt at [large groups](bug-release-above-heap-share.md). A leader with a large heap released 62 MB for a patient of three teams.
A follower with 384 MiB ran out of heap, and again after its restart.

- **Cause.** A leader applied only its own limit, although every replica applies a release in one step.
- **First fix.** Applying kept four copies: the pages of the held writes, their expanded steps, the segment and the outbox. `StoredReleases.expandSteps` now drops the patient's image,
  and expands one write at a time. That sufficed for writes of 1 MB. With writes of 530 KB the follower still exited, because each such array takes a whole region of G1, twice its size.
- **Second fix.** Each node announces its limit with its disk space, and a leader takes the lowest of its partition's replicas (`ReleaseLimits`). A node that is down keeps its last limit.
  One that the leader has not heard since its own start counts as having the smallest heap.
- **Rejected.** Counting every silent node as the smallest, because a pause of 2 s would then refuse a valid release.
- **Cost.** A release above the limit of the smallest replica gets 409, and its writes stay held. So does one above 25 MiB while a replica has been down since before the leader's start.
  The next review or release of a patient loads its image again. Speed was not measured.
- **Replaced.** A replica now [applies a release in parts](memory-budget.md), so both the limit and `ReleaseLimits` are gone.
- **Test.** `cases/memory/release_on_smaller_follower`.
