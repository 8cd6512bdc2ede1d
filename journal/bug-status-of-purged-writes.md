# T46: one `writes/status` call stopped two nodes

Found by an independent tester (a model), with 5,000 held writes whose records were purged, a call without `records`, and 1 GiB.

- **Cause.** Each result listed all purged records of the patient: 25 million IDs.
- **Fix.** The results of a call share a budget of 20,000 such IDs. Each keeps at least one, because a `purged` result without any
  means that the patient was purged. The server cannot list the write's own records, because the purge erases their hashes.
- **Test.** `WriteStatusTest`.
- **Cost.** A caller that omits `records` may get only some of the patient's purged records. Both clients send `records`.
