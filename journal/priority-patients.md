# Priority patients, freshness and progress

## Problem

At 1 Mbit/s and a round trip of 150 ms, 0.4.0 made today's 8 patients current after 94 s on a first sync, and after 22 s following 72 hours offline,
for a team of 1,500. The server was idle: the link carried other patients. After an interruption, a chart at version 7 of 127 looked current.

## Design

One page sends the requested states at the head of the feed, and moves only the cursor's access epoch. [protocol.md](../docs/internals/protocol.md#priority-pages) has the rules.
The ordinary pages stay complete by themselves, which the simulation checks by leaving priority states out of its model of each reader.

With it, the 8 patients take 1.4 to 2.1 s in both clients, with 1,500 and with 6,000 patients ([figures](past-results.md#priority-patients)).
About 0.65 s of that is the download of 80 kB, and most of the rest is round trips: one or two connections, the team list, the pull, and the confirmation of a late page.

These choices were made from histories, and not measured against their alternatives:

| Choice | Reason |
| --- | --- |
| A binary stream sends the removals as their own page, and then the priority page in the same response | Removals wait for no state, and cost no further round trip. |
| A priority page has `hasMore: false` if nothing follows its cursor | A sync without changes stays at one request for each team. |
| A failure starts a new round only after an ordinary page, or after 60 s without any page | Priority states advance no cursor. With a round for every reconnection, a link that fails every few seconds would download the same states for ever. |
| Only an ID that is new in the list interrupts a download | An application that sets the list at each render, or syncs every second, would otherwise cancel every slow page. |
| A late page counts only for the round that requested it | It can be confirmed in the next sync, but is current only as of its own request. |
| An empty `priorityPatients` gets 400 | A client that repeats for the remaining IDs would silently start an ordinary download. |
| The totals are a header | Both clients take any event other than a removal as the end of the removals. |

A stream's `syncedAt` stays at its request, because a page can wait in a buffer for any time. So a tablet that has followed for hours shows an older time than it could.

## Cost in a storm

`shift-change.yaml` at scale 0.01 with 800 storm tablets and TLS, alternately without and with 8 priority patients. Three nodes and the generator shared 3 cores,
and the machine's load was 50 to 125 on 32 cores. No run had a violation.

| | Without | With 8 |
| --- | --- | --- |
| p99, s | 8.4, 7.1, 14.0 | 11.5, 20.4, 12.7 |
| Server CPU, s | 29, 18, 43 | 36, 60, 29 |
| The workers' share of the server CPU until the p99 | 8.6, 8.2, 9.3% | 14.0, 13.8, 11.8% |
| Bytes for each tablet | 0.95 to 0.96 MB | 1.00 to 1.03 MB |

The times vary twofold within each column, so they neither show nor exclude the target of at most 15% on the p99. The shares are steadier: building
5,900 states adds 3 to 6% of the CPU, and each tablet makes one more request for each team. 97% of the current patients needed a state.
If the target is missed, the next step is to send the stored image and the patient's later changes, instead of applying and compressing them.

**On an idle machine the target is missed.** At scale 0.02 with one core for each server, after their warm-up, three seeds gave:

| | Without | With 8 |
| --- | --- | --- |
| p99, s | 1.67, 0.91, 1.40 | 2.73, 2.26, 2.57 |
| p50, s | 0.59, 0.53, 0.53 | 1.24, 1.55, 1.67 |
| Server CPU, s | 6.1, 5.0, 5.4 | 9.4, 7.8, 8.3 |
| p99 until the priority patients are current, s | | 1.83, 1.11, 1.91 |

That is about 3 CPU seconds for 800 tablets, or 0.5 ms for each requested patient. The shares above hid it, probably because those runs were dominated by the compiler.

### Profile

One storm at scale 0.01 with 1,600 tablets and 8 priority patients each, without the nodes' warm-up, was sampled every 5 ms on an overloaded machine. It had no violation.
It sent 11,764 priority states. In its first 10 s, the builds of single states took 3.7 of 22.8 sampled CPU seconds, or about 0.3 ms for each priority state and 2.3 ms for each tablet.
That includes the builds of gained states, which the profile cannot separate. Planning the priority pages took 0.05 s.

| Part of a build | Share |
| --- | --- |
| Compressing the state with zstd at level 1 | 32% |
| Reading the image and the journal from RocksDB | 27% |
| Decompressing them | 17% |
| Applying the journal | 10% |
| The rest, mostly parsing and encoding | 14% |

So the builds can explain about 1.9 of the 3 CPU seconds above, and three quarters of a build are in zstd and RocksDB, which no warm-up changes.
The full storm takes about 12 CPU ms for each tablet, so the builds alone would add about 20% there. That is an estimate. **The target is still missed.**

| Option | Result |
| --- | --- |
| Send a stored frame or bundle | A recent image is already sent without decoding. A patient needs a state because it has changed, so its image is rarely recent. |
| Omit unchanged patients | They already get no state, but only 3% were unchanged. |
| Share builds | They are cached, but a team's tablets rarely draw the same patient, and each write outdates its state. |
| Do not compress | It would save a third of a build, and cost bytes on the slow links that the feature is for. Not built. |
| Send the stored image and the later changes | It would save at most half, needs another frame in both clients, and sends more bytes: journals are as large as images. Not built. |
| Send only the patient's changes after the cursor | The samples of reading and parsing the journal are 31% of a build, so it could save about two thirds, and most of the bytes. Journal rows have no feed offsets, and a mirror's have no user or time. The tablet would have to send versions, and the server to exclude changes from before its membership and of purged records. Not built. |
| Skip the states on a fast link, or in a storm | A reverse proxy hides the link from the server, and a storm at the shift change is when a nurse needs them. Not built. |
| The generator pushes beside the priority pulls | Both clients do, but it saves no work in a storm that the CPU limits, and costs each tablet a second handshake. Built in `a2740269`. Not adopted, and not measured. |
| Priority pulls in two of the warm-up's four rounds | Adopted; see below. |

### The warm-up

These are single storms at scale 0.02 with one core for each server, and without a violation. The machine's speed varied almost twofold, as the second row shows, so only the compiler's time is evidence.

| Priority patients | Priority pulls in the warm-up | p99, s | Server CPU, s | The compiler's CPU until the p99, s |
| --- | --- | --- | --- | --- |
| 0 | No | 0.24 | 3.0 | 0.1 |
| 0 | Yes | 0.33, 1.15 | 3.3, 5.6 | 0.1, 0.4 |
| 8 | No | 2.43, 2.19 | 9.0, 7.5 | 1.2, 1.0 |
| 8 | Yes | 2.30, 1.40 | 7.5, 5.4 | 0.5, 0.2 |

Without priority patients, the compiler had 0.4 cores in the first second either way. With them, the warm-up saves it about 0.7 CPU seconds.
The builds remain: in a profile after the warm-up, they had 18% of the samples from 2 s before the storm until 4 s into it, about 0.35 ms for each state. **A storm this small saturates its three cores for one second, so they still multiply its p99.**

### At full size

Each column is one storm of 40,000 tablets on 12 servers with 4 cores, without a violation. **The target of 15% is missed by far.** The changes below do not reduce the work.

| | Without | With 8 (`c3892183`) |
| --- | --- | --- |
| Catch-up p50; p99, s | 8.4; 17.8 | 22.6; 39.7 |
| Priority patients current, p50; p99, s | | 11.0; 21.8 |
| p99 of polls, s | 1.05 | 13.8 |
| CPU s until the p99: the process; its workers | 441; 94 | 960; 371 |
| Cores taken by the hypervisor, of 48 | 5.1 | 6.7 |

- **The workers.** In the profiles of three servers, single states took 53% of the workers' samples. That is about 195 of the 277 further seconds, or 0.66 ms for each of the 294,298 states, against the estimated 0.35.
  Reading RocksDB took 53% of a build, decompressing and applying 23%, and encoding 23%. A likely reason for the slower reads is that 90 million records fit no cache.
  About 25 s are work that the other storm did after its p99. The rest has the usual kinds of work, in a storm that lasted twice as long under the same live load.
  **Wrong guess:** the states would evict the prepared blocks. They use the cache's spare region, and the profiles show no surge of block builds.
- **The polls.** Priority pages had the class `live`, so a poll waited in order behind them in two queues. Up to 10,000 pages waited for a build, while 33,000 pulls were open.
  The others probably waited in the egress queue, which gets a sixth of an HTTP thread while handshakes wait. Locally, a node had 654 open pulls and 26 MB of reserved pages, but only 10 builds.
- **The resets.** The 27,357 requests without a response include a rolling restart after the storm, and an earlier rolling restart had 22,967. It also erased the counters of resets, so their cause is inferred.
  The other storm had 110 such requests and 111 resets by the send gate, which aborts a page that is unacknowledged 150 ms after a fence. The generator that logged the resets had a loop lag of 1.4 s.
- **The 66,723 `queued`.** They began while the state builds still ran at the rank `LIVE`, above the pushes, so the admission limit was at its minimum of 620.

Priority pages now have their own build queue, with a window of 16 for each shard, and the class `priority`, which is 7.5 s behind `live` and 7.5 s ahead of `catch_up` in the egress queue.
A priority page therefore overtakes only catch-ups that have waited for less than 7.5 s, instead of 15 s. The report's row "Pages waiting for a build" no longer counts it.

Below, 2,500 tablets with 8 priority patients arrived at three servers with one core each, TLS and no warm-up. Each row is one run without a violation. The machine's speed varied, as the CPU column shows.

| Build | Polls of the first 5 s, p50; p99, s | p99 of all polls, s | p99 of priority patients; catch-ups, s | Server CPU, s |
| --- | --- | --- | --- | --- |
| Before | 3.1; 6.1 | 6.0 | 8.3; 11.4 | 37 |
| Own build queue | 2.0; 4.2 | 4.0 | 6.3; 8.5 | 27 |
| **Also the class `priority`** | 0.24; 2.0 | 1.9 | 5.9; 8.7 | 30 |
| The same, with the machine overloaded | 0.43; 1.0 | 5.5 | 12.2; 19.9 | 50 |

The build queue alone gained nothing there, because few pages waited for a build. In `PageClassTest`, a poll without it follows 226 of 256 priority pages.
Polls still wait behind priority pages that are older than 7.5 s, which probably explains the last row. To meet the target, a priority page must send changes instead of a state.

## The Java client with many teams

A sync without changes took 21 to 30 s with 2,000 teams, because each response made the engine filter and sort all pullers, and each lookup of a patient visited all teams.
`PullScheduler` now keeps the pullers in sorted sets and visits only those that have changed, and the store indexes copies by patient.
`ManyTeamsTest` counts allocated bytes: with a visit of all pullers for each response, a team costs 7.4 times as much at 2,000 teams as at 250.
The TypeScript client also visits all teams in each transaction, but stays within twice the CPU for each team at those sizes. Java's uploaders are still all visited after each response.

## The TypeScript event loop

A removal made the SQLite store rewrite its whole file inside the commit, which blocked the thread for 2.9 s with 6,000 patients, and would have delayed the priority page as long.
The table has the longest stall while recorded responses are replayed: 470,000 changes, 360 removals and 360 admissions, into a file of 147 MB. Each row includes the earlier ones, has one or two runs, and met a different load.

| Step | Stall, ms | Catch-up, s |
| --- | --- | --- |
| The rewrite runs in steps of 1 MiB between the store's calls | 1,166 | 6.5 |
| Decoding, applying and folding yield, and a large transaction stays open across tasks | 115 | 6.3 |
| The checkpoint has its own task, and a large erasure leaves the zeroing to the rewrite | 107, 155 | 5.7, 7.6 |
| Those who yield take turns, so a rewrite step and a page share no iteration of the loop | 98, 104 | 11.9, 12.8 |
| Decoding yields only between pages, and a commit folds about 2 MiB | 66, 85 | 5.2, 5.3 |
| A batch ends at 40,000 events | 84, 91 | 7.4, 8.2 |

- Yielding inside a page was wrong. It let the batch's 20 ms timer fire, so there were 37 commits instead of 7, each with a row for most patients.
- The last step showed no gain in the replay, under twice the load. Against a real cluster it took the stall from 112 to 127 ms down to 75 to 96 ms, and the catch-up from 4.4 to 6.2 s up to 5.9 to 7.5 s.
- A commit between two steps used to restart the rewrite, which would never have ended during a catch-up. Such a commit now zeroes the pages that it frees.
- A pull during the rewrite confirms nothing, so a sync waits for its end and pulls once more. A following client confirms at its next heartbeat.
- Yields use `MessageChannel`, because a hidden tab delays timers.

What remains is one `fsync` or the decoding of one page, which cannot be split. With 1,500 patients, the first catch-up of a process stalled for 120 and 152 ms in two series, and the later ones for about 70 ms.
Cold code is the likely cause, but was not profiled. IndexedDB was not measured.
