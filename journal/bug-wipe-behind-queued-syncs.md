# T78: `wipe` waited behind queued syncs

Found by an independent tester (a model). Offline, the TypeScript client showed its patients for a further minute for each pending `sync`.

- **Cause.** `wipe` stopped only the running sync, and then queued behind the others.
- **Fix.** A sync that was called before a wipe fails when its turn comes. The Java client already failed all of them.
- **Tests.** `hiding.test.js`: "fails every pending sync for a wipe".
- **Cost.** None known.
