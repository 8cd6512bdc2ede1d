# With many slow teams, a removal waited for the other teams' downloads

An independent tester (a model) found it. A TypeScript client followed seven teams with a `fetch` that does not stream, at 4 KB/s for each connection.
Six teams got a change of 930 KB. The removal of a patient of the seventh took 56 s, and 0.4 s with one slow team.

- **Cause.** A page has at least one change, so even a probe can hold a shared connection for a whole download. The Java client and a `fetch` that streams had the same fault, without the bound of the request timeout.
- **Fix.** A team that has waited 5 s for a connection pulls its removals on one further connection, and keeps its position in the queue. That pull has no token, so the server answers it with removals or 401, and never with data. It needs no change of the protocol.
- **Rejected.** Aborting slow probes: without a stream, a slow response cannot be told from a busy node, and the delay would still grow with the number of teams.
- **Test.** `network.test.js`, "gets a removal while slow teams have all connections", and `ManyTeamsTest.getsRemovalWhileLargeChangesOccupyAllConnections`.
  On a real cluster with eight slow teams, the removal took 1.1 s in Java, where it had not arrived after 40 s, 1.4 s in Node.js and 3.2 s in Chromium.
- **Cost.** One more connection, and a 401 for each waiting team every 5 s. A team's removals still wait for the page that this team is downloading.

**Gaps of the fix.** An independent tester (a model) found two. On a full disk, Java repeated the stored cursor, and so hid only the first 16 KiB of a waiting team's removals; it now continues
after the hidden page. In both clients, the pull that confirms a team's loss still waited for a connection, so a restart forgot it; it is now sent at once. The tests are `ManyTeamsTest.waitingTeam…` and `network.test.js`.
