# B16: in the TypeScript client, `sync` stopped a follower's removals and pushes

An independent tester (a model) found it. A following client called `sync` while a new team's first download took 80 s. A patient of its other team stayed visible for 75 s, and a new note waited as long. The Java client was not affected.

- **Cause.** A `sync` replaces the following session, pulls each team once, and is not told of new writes.
- **Fix.** For a following client, the sync's session has a second task runner, for which the sync does not wait. It polls the teams that the sync is not pulling, and pushes each new write. A mutex for each team and push group keeps the two runners' requests in order.
- **Regression.** A second tester found that `stopFollowing` waited for a task that was queued behind the sync's upload. It now only aborts such tasks. The test is "stops following without waiting for a sync's push".
- **Rejected.** Starting the sync's own tasks again: steady writes could then keep it from ending, and a later write's failure would fail it.
- **Test.** `network.test.js`, "gets removals and pushes for a follower while its sync waits for another team's backlog".
- **Cost.** During a `sync`, changes arrive by polls instead of streams.
