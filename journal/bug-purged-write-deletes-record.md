# T9: the repeat of a purged write deleted its record

Found by an independent tester (a model). After a declared restore and the repeated purge of a discarded write, a repeat of that
`update` was applied as a delete of the record.

- **Cause.** `CommandRedaction` replaces the operations of every purged key by deletes. `WriteRules` refused an unknown purged key
  only if the mutation had `needsReview`, which the client libraries set and other programs need not.
- **Fix.** A purged key that is not applied is always rejected as `write_purged`. The other two replacements by deletes, for
  imports and for purged records, are refused or removed on every path.
- **Test.** `ReleaseTest.repeatOfAnUnknownPurgedWriteIsNotAppliedAsADelete`.
- **Cost.** None.
