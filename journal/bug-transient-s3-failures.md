# A second of S3 errors ended `backup run`

A review of the libraries (by a model) found these with a mock. No real S3 service was tested.

| Cause | Fix |
| --- | --- |
| The SDK makes three attempts, and none after 409 `ConditionalRequestConflict`. | `GuardedStore` repeats each call for 10 minutes. |
| The lease kept its first failure. | A renewal is repeated with the same file. That is safe after any outage, because a successor has created that file or a later one. |
| `RequestTimeout` and `ExpiredToken` counted as a lasting refusal to list versions, so old versions were skipped. | They are transient. |
| Only variables counted as a custom endpoint. | The built client tells. |

**Rejected.** More attempts inside the SDK: a write that is repeated for minutes would not check the lease again, and could replace a successor's file.

**Test.** `S3FailureTest`, of which 11 of 14 fail without the fix.

**Cost.** A lasting 5xx response ends a command only after 10 minutes, with a warning at the start. A wrong endpoint or expired credentials still end it at once, because nothing has succeeded by then.
