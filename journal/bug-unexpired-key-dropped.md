# J46: the repeat of a call takes effect again after its unexpired key was dropped

Open. The manual stated the limits, and an independent reviewer (a model) pointed out that they break B8: the repeat of a grant can undo a later revoke.

- **Cause.** `CallLedger` drops the entry whose retention ends first above 50,000 keys in a partition or 5,000 results of a target. `RecentCalls` keeps the last 256 cluster calls, whatever their age.
  A repeat is still refused after its `Request-Expires`, and ignored if its `sourceVersion` is outdated.
- **Attempts.** None. A refusal at the limits was rejected because it would also refuse revokes, but it need not apply to them.
- **Left to try.** Refuse new calls with 503 at each limit, as [`CallKeyLimit`](bug-idempotency-keys-fill-heap.md) does for the heap, and reserve a share for revokes and purges.
  The leader can decide that before it logs the call. `RecentCalls` would also need a retention time for each call.
- **Test.** `AdminCallTest.repeatIsNotYetRecognizedAboveTheLimitOfItsTarget` in `core` expects the failure: a repeated grant has no effect after 4,999 revokes, and restores the access after 5,000.
  The other two limits have no such test.
