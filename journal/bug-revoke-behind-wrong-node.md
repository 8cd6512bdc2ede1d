# T25: Node.js 20 never followed a 421

Found by an independent tester (a model). If no configured node had a replica of a revoked team, the TypeScript client never removed it.

**Cause.** With `redirect: 'error'`, the `fetch` of Node.js 20 fails a request with a body that gets 421, so the client never saw `replicas`.

**Fix.** Requests use `redirect: 'manual'`, which follows no redirect either.

**Test.** `removals.test.js`, and the case `revoke-behind-wrong-node`.

**Cost.** None.
