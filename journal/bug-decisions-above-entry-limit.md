# T59: a large release, discard or repeat was unavailable for good

Found by four independent testers (models). Each needed a log entry above 12 MiB, and got 503 or `retry` on every attempt.

- **Cause.** A release logged all operations, a discard each key twice, and a repeat the names of its conflicts. A refusal's
  conflicts and missing keys, and a hold's implicit dependencies, had no bound either.
- **Fix.** A release above 4 MiB logs references, and each replica reads the held writes. A review with many keys logs them only in its
  steps. A repeat logs the bits of its conflicts. A refusal lists 1,000 causes. A hold with over 6 MiB of dependencies gets `held_write_quota`.
- **Tests.** `LargeReviewTest`, which checks the sizes of the entries.
- **Cost.** The variants `ReviewStep.ReleaseStored` and `Decision.RepeatConflicts`. A follower loads the writes of a large release. Speed
  was not measured.
