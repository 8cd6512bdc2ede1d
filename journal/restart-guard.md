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
redundant: a winner's first entry already raises the required position. It costs nothing and stays.

## Limit

With 3 voters, one answer is never enough, not even the leader's: A and the silent voter may have elected a newer
leader. After two of three replicas were down together, the group waits for both, or for a declaration
that one is lost.

## Rejected: a witness of a clean shutdown

If A restarts while C is down, the group waits for C although B never stopped. In the design that was tried, A's last message gives its term and log end
to one voter, B. B keeps them in memory, confirms them for one probe round, and drops them at any change of the configuration. If A returns with
exactly that state, B's answer alone releases it. Scripted tests of the Java code passed.

| Spin search | Bounds | Result |
| --- | --- | --- |
| The design | 3 3 2 2 1 0 | Exhaustive, no error, 10,340,726 states |
| Without comparing the state; with a reusable state; with two witnesses | 3 2 2 2 1 0 | Each refuted |
| The design, with a lost node | 3 2 2 2 1 1 | **Refuted:** `electsOnlyCompleteLogs` |
| The same, if a lost node is assumed to confirm nothing | 3 2 2 2 1 1 | Exhaustive, no error, 12,065,916 states |

The state is usable once only because every release of A needs B's answer. Declaring B lost ends that. A then restarts and commits with C, while B runs on
unseen. If A's disk later returns to its state at the shutdown, B confirms it, and the two elect a leader without entries that C still has. That takes
two of three disks, so it is outside the main promise. Today's guard keeps those entries, however, and a copy of a cleanly stopped node is a likely backup.

A and B cannot tell this history from the harmless one: A has forgotten it, and B never heard of it. An expiry at B, with a longer wait before A
skips a lost node, would close the gap, but make safety depend on clocks. The guard is unchanged.

## How `confirm-disk` lost writes and let replicas differ

In 0.1.0, `confirm-disk N` released node N's guards with whatever answers they had, and the log recommended it even on an
empty disk. To reproduce: isolate node 0, write on nodes 1 and 2, kill all three, wipe node 1, start nodes 0 and 1, confirm
both, write again, and start node 2. In one run with 24 partitions, all 24 lost the first write, and 4 served different
charts while the status was `settled`. Comparing the log files of nodes 0 and 2 entry by entry gave the mechanism.

**The loss.** Node 1 took its required position from node 0 alone, so the two elected a leader without the write. In 20
partitions that leader then overwrote node 2's copy, the last one. Node 2 had committed those entries, but saved its commit
index only every 256 entries, so after the kill they looked uncommitted.

**The divergence.** Where node 0 had led term 1, nodes 1 and 2 had elected a leader for term 2. Node 1 forgot that vote, and
nodes 0 and 1 elected *a second leader for term 2*. Raft identifies an entry by term and index. In partitions 0, 3, 8 and 17,
both logs had the same positions with different payloads, for example entries 10 and 11 of term 2 in partition 0. Node 2
matched the leader's last position, received nothing, took over its commit index and applied its own entries. The
controller's log had such a pair too. `settled` looked only at whether replicas served and had a leader.

## The replacement: declare a node lost

An operator cannot know whether a disk is current, only that a machine is gone. A declaration makes that node count as an
empty disk, a case that the guard already handles. Every other voter must still answer both rounds.

| Question | Options | Choice |
| --- | --- | --- |
| The node was only cut off, and returns. | Skip a million terms, so that its positions never match; or block it. | Block it. Skipping would overflow the term after 2,000 restarts, and would overwrite the only copy of the lost writes. An answer counts only if its sender has stored the declaration. |
| Can a declaration be withdrawn? | Yes, once the node has caught up; or never. | Never. An old disk would bring a withdrawn declaration back, and then skip a node that votes. A set that only grows needs no consensus. The cost is a new node ID. |
| Where is it stored? | In the controller; or in a file on each node. | In a file, because the controller's own guard may be waiting. |
| For which groups does it hold? | All; or those that the node belonged to then. | Only those. Otherwise an old disk and a stale replica revive an obsolete configuration, as in the fourth correction. |
| One of the two remaining disks is empty. | Refuse; or warn. | Warn with `majority_lost`. If the node is really gone, so are the writes, and a refusal would only keep the rest unavailable. |

As a second defence, a follower compares its leader's positions with its committed ones, and saves its commit index once
per heartbeat interval. That cannot see equal positions with different payloads; the digest of applied outcomes does.

`RandomFaultTest` has two more setups, which declare a running node lost. They found that a lost node with an empty disk
sends nothing, and so was never told to halt. After that fix, 600 seeds of all seven setups passed. Removing the blocking,
the saved commit index, the list of groups or the check of an answer's declarations each fails a scripted test.

## The model

[replication.md](../docs/internals/replication.md#the-model) has the bounds and state counts. The model found no bug in the guard.
Spin refutes each of these variants:

| Variant | Bounds | Violated property | States until then |
| --- | --- | --- | --- |
| No guard | 3 2 2 1 1 0 | `electsOnlyCompleteLogs` | 179 |
| `confirm-disk` | 3 2 2 1 1 0 | `servesCurrentData` | 678 |
| A lost node is not blocked | 3 2 2 1 1 1 | `servesCurrentData` | 110,170 |
| No required position | 3 2 2 1 1 0 | `electsOnlyCompleteLogs` | 681 |
| One round | 5 1 1 2 2 0 | `electsOnlyCompleteLogs` | 207,536 |
| No skipped term | 5 2 1 1 1 0 | `electsOnlyCompleteLogs` | 438,568 |
| Votes and acknowledgements are not discarded | 5 1 1 2 2 0 | `electsOnlyCompleteLogs` | 929,026 |

The last three are the rules whose removal random faults did not detect.

- **No message queues.** A response in flight is one that is recorded but not yet counted, so a probe discards it. That
  relies on the transport, which delivers no frame of an earlier process after one of a later process.
- **Symmetry.** Replicas are sorted after each step. The search stores whole states, with no bitstate hashing.
- **Small bounds first hid two variants.** With properties on commits and catch-ups only, "one round" and "not discarded"
  passed at one term, and were not refuted within 6 million states at two. Asserting in every state that no majority
  *would* elect an incomplete log refutes both at one term.
- **One counterexample was a wrong property.** It required every committed entry on a remaining disk to survive the loss
  of a majority. An entry that was committed only by a later term's entry loses that protection with the later entry.

No search covers 5 replicas with two restarts and two terms together, or a restart of all replicas.
