# A test that knows only the screens

The simulation passed on release 0.2.0, which put doses in the chart that nobody wrote. Its model repeated the server's
rules, so a wrong rule was wrong on both sides. The [write test](../docs/internals/testing.md) needed an oracle without those rules.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| What did an author see? | The values in the form. Each is unique, so it names its write. A delete or unset also writes a note, because an absence names nobody. | The base version and `after`, which are the mechanism under test. |
| What did the server do? | A proxy records each push result, also one whose response it drops. The chart is then compared with a replay of the applied writes. | The feed, which sends a state instead of changes after an admission or a reassignment. |
| How does a sync with a blocked call end? | The proxy answers 401 once its other requests are idle. | A short timeout, with which a slow machine would test nothing. |
| How are restores affordable? | Up to 60 seeds share a cluster and its three starts. | A cluster for each seed: one seed alone takes about 30 s. |

## Release 0.2.0

58 of the seeds 1 to 60 fail. That run used an adapter for the old review API, which has no groups, and no purge by key.

| Check | Failing seeds | Example |
| --- | --- | --- |
| `dependencies_first` | 52 | A write is applied without an earlier one that its form showed. |
| `only_seen_values` | 48 | A write replaces a value that its form did not show. |
| `readable_texts` | 37 | A discarded note is gone. |
| `current_after_sync` | 27 | After a restore, a write stays listed as held, and the server lacks it. |
| `one_identity` | 24 | Another user reads the store. |
| `held_writes_hidden` | 18 | The dependent of a held write is shown alone. |
| `removals_arrive` | 15 | A tablet without its owner's token keeps showing a patient. |
| `no_needless_holds` | 5 | A note that is queued before its admission is rejected. |
| `true_confirmations` | 1 | A device is not pending, although one of its stores shows purged text. |

The reviewer never sends `keep`, so `whole_writes` did not fail.

## Injected bugs

The proxy changed each pushed mutation of the new clients, for the seeds 1 to 12.

| Change | Failing seeds | Checks |
| --- | --- | --- |
| Every write is held | 12 | `no_needless_holds`, `only_seen_values` |
| `after` is always empty | 11 | `dependencies_first`, `only_seen_values`, `no_needless_holds` |
| `history` is removed | 2 | `dependencies_first`, `only_seen_values` |

## What it found in the new rules

- A purge by key left the text in its author's store, in 9 of 120 seeds. The status call now answers `write_purged`.
- That fix missed a tablet that had lost the push's response: its repeat got `discarded` (1 of 120 seeds). A repeat now
  gets `write_purged` too.
- A restore could lose a discard, or the whole discarded write, and no client replayed it. The tablet listed it as discarded while a reviewer
  could release it (4 of 60 seeds), or had its only copy and could be wiped without `force` (1 of 60). Discarded writes are now replayed
  with `needsReview`. Such a replay was shown on the screen while it was queued, and is now hidden,
  which the fixture `held-write-status` also expects of a lost held write.
- A team's resync names no purged record, so an applied write kept its purged text if the purge fell into a gap of the membership (1 of 300 seeds).
  See [below](#purges-that-no-page-names).
- The Java client took a record's purge that preceded an admitted patient's first state for the loss of that patient, and a restore then lost its other notes (1 of 300 seeds).
- The TypeScript client's `wipe` took a write that release 0.2.0 had discarded for one that the server keeps.

## Where the oracle was wrong

- It expected `wipe` to keep a write that a restore had lost, although no response had shown the tablet that restore (1 of 180 seeds).
  An independent review confirmed that. The tablet's state is the same as before the restore, so a client could only refuse every wipe within 72 hours of
  a write, which would make `force` routine. The exception was too wide, because it also covered queued writes, and no longer does.
- It called it a violation to fill a field that was empty, but not empty on the screen. No value is replaced if nobody ever wrote
  the field, or if the author has seen the write that emptied it. The latter happens when a reviewer releases an author's
  earlier delete after that author's later write.
- It expected a pull to hide a tablet's own queued text in a purged record. If the tablet never had that record, only a
  push or a status call can tell it.

## Purges that no page names

The first fix erased, during a team's resync, each retained write to a record that a state's last chunk lacked. It erased too little: a result can arrive after
the state, the Java client forgot the resync at a restart, and a gained patient's state names no purge either. It also erased too much: writes to deleted
records, and those of split states. Reproducing that showed a larger loss, which was older: a resync erased the retained writes of every patient after its first page.

| Option | Why not |
| --- | --- |
| Compare the retained writes with the whole copy | It decodes copies, and cannot tell a deletion from a purge. |
| Push such writes again | A write whose key has expired would be held. |
| Name the purged records in each state | It changes the format, and every tablet would get every purged ID. |

Now each write of any status, to a record that any state lacks, gets a stored mark and a status call. A needless mark costs only that call.
The store confirms no removal while it has a mark. A resync keeps the writes until its last page, unless it starts without a state:
that is what a tablet without a token gets instead of its removals.

When a patient moves between two teams of one tablet and the removal arrives first, the retained writes are still erased. That page is the same as
the one for a move to a foreign team, so keeping the writes in one case keeps them in the other. The other team's partition would have to answer first, which breaks I8.

## Needless holds

In seed 2089, a form from before a restore was saved after its patient had left the form's team, and was held as `base_lost`. The search for the restored version
needed the team's copy. A removal now stores the copy's admission epoch and version, and the search reads the feed without its filter.
If a block has already erased such changes, the result is a lower bound, which is exact unless another evicted patient changed too.

In seed 4007, a write from after a restore was held as `unconfirmed_replay`. The TypeScript client took a response of its previous sync for
the probe, and recorded the write as sent before it had a token. Each session now needs its own response, and the token comes first.

## A cluster that did not start

`epochsync dev` exited once in this test, and its output was not kept. One cause exists: a free port was chosen by a probe, and bound seconds later, so two clusters could
choose the same. A choice now holds the UDP ports of the same numbers until its process exits. Repeating a failed start would not protect the port of a stopped node.
