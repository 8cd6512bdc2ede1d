# T84: the console released a legal hold that it had never shown

Found by an independent tester (a model). A colleague had replaced the hold after the lookup.

- **Cause.** The call named no hold.
- **Fix.** A release can name the hold's `placedAt`, which the directory compares when it applies the call. The console sends it.
- **Rejected.** Reading the hold again before the call, which only shortens the race.
- **Test.** `web/test/access.test.js`, "does not release a legal hold that has replaced…".
- **Cost.** The variant `AccessOperation.ReleaseLegalHold`, and an optional member of the call.
