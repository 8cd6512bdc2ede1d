# K3: with React Native's `fetch`, one large change stopped its team on a slow link

An independent tester (a model) found it. A change of 600 KB at 128 kbit/s timed out every 20 s, and no later change arrived.

**Cause.** That `fetch` resolves only with the whole response, so `requestTimeoutMillis` bounded the download. The only remedy was a smaller page, which still has one change.

**Fix.** After such a timeout the client lists its teams at the same node. If that is answered, the team's next pull gets twice the time, up to 30 minutes more, until the team is current.

**Regression.** A second tester found that two such teams took both shared connections, so a third team's removals waited. A slow page now counts as a backlog, which never takes the last connection, and a probe keeps the ordinary timeout. The test is "gives more time to only one of the pulls that share connections".

**Rejected.** Doubling after every timeout. After a long outage, a request on a dead connection would then delay the removals by as long again.

**Test.** `network.test.js`, "gives a slow page more time if fetch does not stream".

**Cost.** One more request after such a timeout, which doubles the wait on a silent link. A team's next removals wait for the running download.
