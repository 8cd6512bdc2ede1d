# After a restore, the replay of a released write was rejected as `key_reused`

Found by an independent tester (a model). The backup had the release of a held `update`, but not the hold.

- **Cause.** A release or copy turns the update of an absent record into a create. The restore held those operations under the
  author's key, so the hash of the original operations did not match.
- **Fix.** For such a write, the restore stores a hash that does not tell updates from creates. Any other content is still a reuse.
- **Rejected.** Erasing the hash, after which any content would match.
- **Test.** `RestoreTest.recognizesTheUpdateOfWhichOnlyTheReleaseIsArchived`.
- **Cost.** None.
