# Reviews inside a team

## Problem

Holding was safe, but could not be operated. An application that saved `lastVisit` with each visit had 16% of its visits
held, a reassignment held every visit that was already written, and only an administrator of all charts could decide.
One team's listing visited the held patients of all teams. Every replica loaded the patient for a release, a record purge
or a handoff with held writes.

## Decisions by the leader

| Question | Choice | Alternative |
| --- | --- | --- |
| On which state does the leader decide? | On the one after its pending writes. The entry states the entry count that it assumes. | On the applied state, a busy patient would never get a review. |
| A purge arrives in a delivery, which cannot be rerouted. What if its decision no longer holds? | The delivery ends before it, and the source sends the rest again. | Every replica could decide it then, but would have to prefetch the image in any case. Two commits would need a driver and stored state. |
| How does a follower know the totals of held writes? | Decisions and handoffs carry them. | The oldest and the newest time cannot be updated without the ledger. |
| Does `ConflictFinder` go? | No. It is the one exact check, for pushes and releases. `MutationCheck` decides from the index when that is certain, and otherwise calls it. | The index has 12 bits of a value and no field names, so it cannot replace it. |

This removed no lines: the decision must be encoded, and released logs still replay by their own rules.

Two mistakes. A purge whose entry count differed did not cancel the pending decisions, so a decided push that never
entered the log blocked the delivery forever; a unit test hung. And pending holds of one push all had the same provisional arrival
time, which a review then logged as the newest; the simulation found later holds sorted before them.

## Policies, late notes and tablets

| Question | Choice | Alternative |
| --- | --- | --- |
| Where is a policy stored? | In each mutation, and as hashes in a held one. | A schema on the server needs record types, and a lookup in every write. |
| Which write is the latest? | The last that is applied. | By the time of the save, `applied` would not mean that every operation was applied. |
| Which own writes has a whole-record write seen? | Those that `after` names for each field, as for a delete. | The highest version in `after` would hide a colleague's change below it. |
| What shows that a tablet had not received a removal? | The signed cursor of the form. | The device's last confirmed pull can overtake its push. |
| May a late note set an overwrite field? | No. | The client states its policies, so a former team could then overwrite any field. |
| How do teammates learn of a held write? | By a call for one patient. | In the feed it would work offline, but add work to pulls, and an event that released clients do not know. |

## The queue

Each partition has a second paged map, by team and patient, whose rows have the totals. A move leaves the rows at the
source until its handoff ends.

Three nodes with 64 partitions and 2 GiB of heap shared three cores with the client, on a busy machine. They held
1,000,000 writes of 200,000 patients in 2,000 teams. Each request named another team. Times are the median and the maximum
in milliseconds, of 200 requests for a listing, 100 for one team's count and 5 for all counts.

| Request | 15 s after the load | The next run | 10 s after a restart of all nodes |
| --- | --- | --- | --- |
| One team's 500 writes | 11, 122 | 10, 58 | 24, 506 |
| Its first 10 | 5, 47 | 5, 9 | 11, 114 |
| Its count | 4, 10 | 4, 11 | 7, 22 |
| The counts of all teams | 77, 128 | 57, 96 | 58, 433 |

In each run, the slowest whole listing was the first request.

### The first listing after a start

The guess was that asking 64 partitions is slow. A log of class loading showed otherwise: a node loaded 316 classes during its first
listing, which took 341 ms. About 145 ms passed in the JWT library, and most of the rest was linking and interpreted code. `WarmUp` now runs that code in the background.

Three nodes shared four cores of a host with up to 14% steal. A tenth of the patients had two teams, so each listing had 550 writes.
The table has the first request in ms, 10 to 15 s after a restart of all nodes. Each pair ran alternately.

| Change | Without | With |
| --- | --- | --- |
| Verify a token, and list 10 writes of all teams | 288, 253, 499 | 118, 118, 138 |
| Also list the first 4 teams | 161, 82, 112 | 61, 73, 46 |

With both, the 200 listings of a run had a median of 15 to 27 ms and a p99 of 72 to 74 ms. Two of the 600 took longer than 100 ms: 118 and 157.
The nodes were then still loading their indexes and compiling. With only the first change, one node on the four cores had maxima of 46 to 76 ms, and three
nodes with compiled code a median of 10 ms and a maximum of 57 in 1,000 listings. In the seconds right after readiness, 22 of 200 took up to 325 ms.

### The cost in a storm

A write that is applied touches neither map of the listing. In four profiles of the full-size storm, the listing's frames were 0.04 to 1.2% of the
samples, including the map by patient that release 0.2.0 already had. Policies and late notes were under 0.1%, and that workload sets none.
On one node, alternating rounds of 180,000 writes took 13 to 21 µs of CPU for each without policies, and 21 to 23 µs with both kinds.

The test of ten days has 240 visits, all of which reach the chart without a review, 15 as late notes. `lastVisit` had
been changed by a colleague in at least 95 of them. It holds 36 writes for real conflicts and 29 for lost access.

## Left

- A team's listing asks every partition, because shared and discharged patients have their homes elsewhere.
- A count is not a snapshot, so a moving patient can be counted twice or not at all.
