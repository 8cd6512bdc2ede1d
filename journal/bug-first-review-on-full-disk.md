# A reviewer's first read from a partition failed on a full disk

Found by an independent tester (a model), with 20 MiB free. [The fix of J49](bug-review-token-outlives-revoke.md) caused it.

- **Cause.** The first review from each partition committed an entry in the user's directory.
- **Fix.** A revoke now also ends the user's reviews in the team's own partition, so a review from one of the reviewer's teams needs no entry.
- **Limit.** The first review of a discharged patient, or of one whose home is another team, still needs the entry, and gets 503 below 32 MiB, where revokes stop too. Without the entry, a later revoke would
  either miss that review or need every partition. `admin:read` is unaffected.
- **Test.** `cases/memory/first_review_on_full_disk`.
