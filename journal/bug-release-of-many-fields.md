# The release of many small fields exhausted the heap

Found by a developer (a model). A group of 36 writes with 95,000 fields each was below the limit of a release, and stopped a node with 384 MiB.

- **Cause.** The check of the size limits decoded all writes at once, and kept an object for each field. The plan also encoded the records
  before and after, which only a review shows.
- **Fix.** `RecordDraft` has the resulting sizes already, and the release takes them from there.
- **Test.** A scenario of `cases/memory/small_requests_with_large_loads`.
- **Cost.** None known.
