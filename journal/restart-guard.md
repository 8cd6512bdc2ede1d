# The restart guard

## Problem

Raft assumes that a disk never goes back in time. Stop C, copy A's disk, commit a write on A and B, stop both and
restore A: A and C elect a leader without the write. A cannot detect this by itself, and counters gossiped among
peers do not help, because C never saw the newer ones. Every start is therefore treated as suspect.

## The first rule

Ask the other voters for their term and log end. Wait for all of them, or for a majority that excludes
recovering replicas. Take the highest term as one already voted in, and support no candidate behind the best log.
A replica that has lost entries rejoins under a new identity.

It protects what was committed before the restart. It does not cover promises that are still in flight.

## Corrections

A is the replica that loses its disk. The tests are in `RestartGuardTest`.

| Failure of the first rule | Found by | Correction |
| --- | --- | --- |
| 5 voters. A acknowledges an entry to leader L, is wiped, and recovers from B, C and D, which lack it. B receives it, and L commits with A's old acknowledgement. A, C and D elect a leader without it. | Reasoning, then a scripted test | A partial set of answers must include the leader of the highest term. A probe makes a leader discard the sender's acknowledgements. |
| The same with all answers: B answers, then receives the entry; L commits, is wiped too, and then answers. | Reasoning, then a scripted test | Two rounds. The first ends the effect of old promises, and the second sees what they decided. |
| 5 voters. A votes for X in a term that nobody else has seen, forgets it, and helps the old leader to commit. X then wins with A's old vote. | Reasoning, then a scripted test | Without all answers, A takes the highest term plus one. Pre-vote ensures that no candidate is further ahead. |
| A is rolled back to a configuration {A, B, C} that was replaced long ago. B is stale and C has deleted its replica. Both answer, and A and B revive the old group. | `RandomFaultTest`, 1 of the first 1,500 seeds with membership changes and lost disks | Every quorum must include another voter that answered from its own log. |
| The best log that was reported has uncommitted entries, and is then lost too. A waits forever. | Reasoning | A keeps asking while it has no leader, and a later complete round can lower the position. |

The fourth correction caused a deadlock elsewhere. A node with a store but no log waited for a leader before it
created its replica, and its peers now waited for that replica. The whole-cluster simulation found it in 2.5% of
its seeds. Such a node now joins at once.

Two parts of the first rule were stricter than needed:

- **A majority of answers.** Meeting every quorum is enough. With 4 voters, as during the replacement of a dead
  node, that is 2 answers and not 3.
- **A new identity.** With the corrections, an empty disk is only a very old one. A wiped replica rejoins under
  its old identity, with no membership change.

## Options for the forgotten vote

| Option | Cost |
| --- | --- |
| Let candidacies expire, and wait two election timeouts before asking | Safety would depend on clocks. |
| Attach a vector of restart counts to every vote and acknowledgement | Bytes and checks on the hot path. |
| Skip one term (chosen) | One election per group when one of 5 replicas restarts while another is down. |

## Evidence

`RandomFaultTest` injects 60 faults per seed under writes and reads: kills, power loss within a disk operation,
pauses, partitions, loss, delay, duplication, slow and full disks, and wiped and rolled-back disks. It has five
setups: 1, 3 and 5 voters, and changing membership with and without lost disks. 3,000 seeds of each passed.

Each rule was removed in turn:

| Removed | Scripted tests | 300 random seeds per setup |
| --- | --- | --- |
| Waiting for answers | fail | fail |
| The required log position | fail | fail |
| The second round | fail | pass |
| The skipped term | fail | pass |
| Discarding acknowledgements | fail | pass (20 seeds) |
| Treating the highest term as voted in | pass | pass (20 seeds) |

Random faults do not reach the in-flight cases, so passing seeds say little about them. The last rule seems
redundant: a winner's first entry already raises the required position. It costs nothing and stays. The guard has
not been model-checked.

## Limit

With 3 voters, one answer is never enough, not even the leader's: A and the silent voter may have elected a newer
leader. After two of three replicas were down together, the group waits for both, or for `confirm-disk`.
