# T23: `#` cut off an ID in a batch

Found by an independent tester (a model). A batch revoke of an Entra guest exited 0 and revoked nothing, and a grant to `lee#2` went to
`lee`.

**Cause.** `Router` parsed the path as a URI reference, so `#` started a fragment.

**Fix.** A request has no fragment, so `Router` takes `#` as data, in paths and queries. The console and the CLI's other commands already
percent-encode each segment.

**Test.** `AdminCallTest.batchTakesEachCharacterOfAnIdentityLiterally`, and the case `batch_user_id_with_hash`.

**Cost.** None.
