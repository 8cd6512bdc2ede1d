# More tablets than connections

## Problem

After an outage, 280,000 tablets reconnect, which is more than the nodes' descriptors. At its limit, a node reset its longest idle connection for each new one. That has two faults:

- If every connection has a waiting push or catch-up, the new one is the only idle one, so an administrator cannot connect.
- In a burst, the idle ones are tablets in their handshake or between two steps. They repeat the handshake and evict others in turn.

## Decision

From 75% of busy connections, a node refuses bulk pushes, and from 90% long pulls, after their removals. That removes the first fault. **The second is open:** no variant below removed it.

## Measurements

5,600 tablets arrived within 6 s at three servers with one core each, `limits.maxConnections` of 700 and 1,100 descriptors, TLS and no warm-up. The generator's pools for live requests took up to 500
of each node's connections. **Each row is one run on a machine with a load average of 50 to 140, so only the counts are comparable.** All finished runs had zero violations.

| Variant | Requests without a response | Catch-up p50; p99, s | p99 of live write; revoke, s |
| --- | --- | --- | --- |
| Evict at once | 82,106 | 39; 51 | 24; 0.3 |
| **Also the scheduler and the refusals. Kept.** | 185,925 | 66; 82 | 76; 75 |
| Evict only after 1 s of idleness, and stop accepting at the limit | | No tablet was current after 48 s. Stopped. | |
| The same with 5 s | 1,629 | 27; 108 | 24; 1.2 |
| The same with 5 s, and 0.5 s after a pull; the highest load average | | 86% were current after 228 s. Stopped. | |

## Wrong guesses

- **Refusals would suffice.** They never fired, because the evictions kept tablets from getting as far as a push.
- **A second is longer than any step of a client.** A saturated generator, like a slow link, takes longer.
- **One limit of 5 s would do.** Finished tablets then kept the 200 connections that the pools left, and a node accepted only about 40 a second. The kernel's queue then outlasted the handshake timeout, and even `/metrics` was unreachable.

## Left

The generator's single process was saturated by the handshakes, so its tablets answered seconds late, which real ones would not. The second row may be worse than the first because HTTP threads now accept faster, or because of the machine.
Both questions need an idle machine, more generators, and a limit far above the pools' connections.
