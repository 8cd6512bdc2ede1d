# J22: a clock that was set back over time asleep or closed extended the offline duration

The manual knew it, and the [fix of T72](bug-clock-set-back.md) left it. It is fixed where the platform has an uptime, and open elsewhere.

**Cause.** The monotonic clock of a process stops during sleep, and ends with the process.

**Fix.** The offline clock also follows the system's uptime, which includes sleep: `/proc/uptime`, Android's `elapsedRealtime`, or Node.js's `os.uptime`. It is saved with the boot ID. After a reboot, the new uptime is a lower bound. If the wall clock is over 2 hours behind that bound and no uptime covers the whole pause, the age is unknown, and every team is hidden until the next sync.

**What remains, and why.** Take a tablet that syncs and is switched off. In one history it starts a minute later. In the other it starts 8 days later, with its clock set back by 8 days less a minute. Its files, its wall clock, its uptime and its network, which is down, are the same in both. K1 requires that it shows the team in the first, and K6 that it hides it in the second. No client can do both. A browser and React Native have no uptime, so there the same holds for closing the page and for sleep.

**Rejected.** Hiding every team after each pause that no uptime covers. A nurse without a connection would lose all charts with each reload or reboot.

**Test.** `OfflineDurationTest`, `hiding.test.js` and `AndroidStorageTest.countsDeepSleepInBootTime`. The case `clock-set-back-over-closed-time` passes in Java and Node.js, and is expected to fail in Chromium. No test ran on a machine that really slept.

**Cost.** Two columns in Java's format version 5, and one member of the row `offlineClock` in TypeScript. Without an uptime, a correction of over 2 hours hides the teams of an offline tablet. So can moving a store to a machine with a long uptime. Speed was not measured.
