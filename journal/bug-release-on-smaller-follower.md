# A large release put a follower with a smaller heap into a crash loop

Found by a developer (a model), during an attempt at [large groups](bug-release-above-heap-share.md). A leader with a large heap released 62 MB for a patient of three teams.
A follower with 384 MiB ran out of heap, and again after its restart.

- **Cause.** A leader applies only its own limit. Applying kept four copies: the pages of the held writes, their expanded steps, the segment and the outbox.
- **Fix.** `StoredReleases.expandSteps` drops the patient's image, and expands one write at a time.
- **Cost.** The next review or release of that patient loads its image again. Speed was not measured.
- **Limit.** With the export running and 62 MB of updates to 62 MB of records, that follower still exited once, and then stayed up after its restart. That is part of the open bug.
- **Test.** `cases/memory/release_on_smaller_follower`.
