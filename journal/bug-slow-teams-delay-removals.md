# With many slow teams, a removal waits for the other teams' downloads (open)

An independent tester (a model) found it. A TypeScript client followed seven teams with a `fetch` that does not stream, at 4 KB/s for each connection.
Six teams got a change of 930 KB. The removal of a patient of the seventh took 56 s, and 0.4 s with one slow team. It is no regression of
[the fix for two slow teams](bug-large-change-stalls-react-native.md).

- **Cause.** In `PullScheduler.pullInTurn`, a probe's page includes the large change, so it holds one of the two shared connections for the request
  timeout of 20 s. The seventh team queues behind the probes of all six.
- **Fix.** None was attempted: it was found too late to test one.
- **Left to try.** A pull that returns only removals, which changes the protocol. Or keep one connection for teams whose last probe completed,
  which would not help with the first probes after a large change.
- **Test.** `network.test.js`, "does not yet probe a team while other teams' slow probes are pending", expects the failure.
