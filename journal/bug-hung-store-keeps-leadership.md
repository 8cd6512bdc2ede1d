# A leader whose store hung kept leading, until its partition stopped

**Found by** an independent tester (a model). Promise D6. No data was lost.

**How it showed.** The syncs below `store` hung on a leader whose log worked. After about 150 MB of pushes, every push and revoke of the partition timed out.

**Cause.** Only a stalled log started a handover. Without checkpoints, the leader paused the application of entries.

**Fix.** A hung store starts the same handover, which does not wait for the paused entries. Followers report a hung store in their heartbeat responses, and are not chosen, so a
stall of all stores causes no elections.

**Regression.** Another tester (a model) delayed each sync by 12 s, and counted 36 leader changes in 75 s: a node counted as healthy between its syncs, and got its leaders back.
It now stays hung until a sync ends within the timeout (`VolumeProbeTest`). The tester's script then counted 3 changes.

**Rejected.** A transfer by the controller, which needs its majority and waits for the end of a bulk load.

**Tests.** `hung_store_volume`, whose new check failed before the fix, and `ReplicationTest.leaderWithHungStoreHandsOverOnlyToAVoterWithAWorkingOne`. The tester's script then applied all 4,000 pushes and the revoke.

**Cost.** One byte in each heartbeat response. The handover starts 10 to 15 s after the hang, and the writes that are in flight then must be retried.
