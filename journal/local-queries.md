# Local queries

## Problem

"My visits today" or a search by name needed a `getPatient` for every patient: 0.6 s in Node.js and 2.1 s in Chromium for 1,500 patients, at each keystroke.
An application's own index would have to repeat every rule that hides a patient, and one mistake would show a revoked one.

## Design

Indexes exist only in memory. A stored one would force the decoding of every page, and be another copy to erase on a full disk.
The notices that drive the `change` listeners drop a patient's entries, and the next query reads that patient again through the code of `getPatient`.
Both fixture runners keep an index built, and compare it with a scan after every step. The seeded write test does so for a query and a watch.

| Choice | Reason | Cost |
| --- | --- | --- |
| A build frees the client's lock after each step of 256 segments (Java: 64 patients) | No removal waits for a build | A query of the whole team can last until a fast catch-up ends |
| During a build, a watch gets its previous rows without the removed ones | Otherwise a screen would show a revoked patient for seconds, or for as long as the store blocks | That result is not a scan at one instant |
| A failed watch gets no rows, with the error | A listener that ignores errors still clears its screen | |
| A query without `limit` fails above 10,000 rows | A silently shortened list hides a visit | |
| Java runs a watch's steps on the listeners' thread | A result that waits behind a slow listener could have removed rows | A blocked listener stops the watches |

Not built: sorted entries for each patient without a common order. Drops would be free, but each query would visit all patients.

## The TypeScript list

These are single profiled runs with 6,000 patients and 180,000 entries, on a machine whose load was 30 to 100 on 32 cores. They show shares, not speed.

- The first version compared values field by field. Insertion took 8.2 s of a 30 s run in Node.js. Each entry now has one string key whose order is that of its values, and building and inserting took 3.8 s of 17 s.
- Dropping the entries of 360 removed patients in one pass stalled for 93 to 134 ms. A drop now marks the patient, and a sweep deletes its entries in slices. A tree would need a search for each, so the list is a plain array of chunks.

## The event loop

The target is a longest stall of 100 ms in a catch-up with removals. Only Node.js had been measured before. Each row is the longest stall that a profile attributed to one cause, in the same runs.

| Cause | Stall, ms | Change |
| --- | --- | --- |
| Thousands of IndexedDB requests in one task | 384 | The success event of each 256 makes the next ones, in the same transaction |
| Applying a page, which copied each change into a growing buffer | 211 | A segment is written once at its exact size, and the loop yields |
| Decoding a block of up to 65,536 changes | 175 | Decoding is a generator, and a large frame starts its own task |
| The first transaction with a removal after a start | 103 | The hashes of the patient IDs are computed before it, in slices |

Yielding inside a page had been [rejected](priority-patients.md#the-typescript-event-loop), because the batch's 20 ms timer then ended every batch. That timer now waits while a decoder is paused.

**The wrong guess** was that 6,000 patients are the worst case. After the other changes, they stayed at 82 to 87 ms, while 1,500 patients stalled Chromium for 125 to 151 ms, in the decoding and the application of single blocks and pages.
With those sliced too, two runs had 58 and 67 ms in Chromium, and 82 and 114 ms in Node.js, both in one synced SQLite transaction on the shared disk. That cannot be split without moving SQLite to a worker.
When the benchmark's cores were overloaded about threefold, the same catch-up stalled for 92 to 192 ms.

On an idle machine with 10 cores for each platform, the unchanged code stalled for 23 to 51 ms in Node.js (12 runs) and 34 to 52 ms in Chromium (11 runs). So the figures above 100 ms were those of a shared disk and shared cores.

## A watch during a catch-up

Each large page changes most patients, and a Java watch indexed them again before the next one. That was reported to triple the CPU time of a catch-up.
A watch now indexes more than one step's patients only 50 ms after the last change of that many. Removed rows still leave at once, and a watch of a few named patients never waits.
A limit on its share of the time was rejected: on a slow link it would idle between pages, and never finish.

| Patients | CPU seconds of the sync and one query, without a watch | With a watch |
| --- | --- | --- |
| 1,500 | 4.2, 4.2, 4.3 | 3.9, 4.2, 4.1 |
| 6,000 | 9.2, 8.8, 8.7 | 9.2, 8.7, 10.7 |

The code before the change was not measured with this method. The TypeScript client has no such delay, and Chromium took 16 and 18 s for that catch-up of 6,000 patients with a watch.
