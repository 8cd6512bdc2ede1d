# A sync of the TypeScript client read the uptime quadratically often

Found by an independent tester (a model). An idle sync of 500 teams in Node.js read `/proc/uptime` 4.3 million times, in 46 s of CPU time. With 1,000 teams, no sync finished within a 60 s timeout.

- **Cause.** Each read and transaction checks which teams have expired, and read the clock for every team. The uptime became part of that clock in 0.4.0.
- **Fix.** The check reads the clock once. The tester's script now measures 10,521 reads and 2.7 s. It costs nothing.
- **Test.** `hiding.test.js`, "reads the uptime as often for many teams as for one".
