# Roles and write rules

## Problem

Every member could write anything. An aide could set a dose to `"banana"` or rewrite a signed visit, and 0.4.0 applied both. An offline write
cannot be refused while its author watches, so a violation must be kept for a reviewer, with the same outcome on every route.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| Who evaluates a rule? | The receiving node turns its policy and the token into guards. The home evaluates those, after the key lookup. | With the policy at the home, schemas would run on the state thread, and a release would need the author's roles. |
| Which role does a write need? | A missing `create` or `update` role is a guard on whether the record is live before the write. | Judging by the operation's kind lets a `create` merge into an existing record. |
| Where are guards stored? | In `Basis`, behind a new bit of a former boolean. Journals, images, handoffs and backups already carry that record, and the bytes of 0.4.0 read unchanged. | A further component would have needed a migration of each. |
| How does a release report them? | As conflicts with `rule` and `check`. Overwriting, the reviewed version and the console's confirmation then apply as they are. | A separate list would have let older review programs release a violation unseen. |
| Who counts in the mode `report`? | The leader, from guards that it evaluates and does not store. | The receiving node cannot see locks, or whether a record exists. |
| A token with over 32 roles | Only its pushes get 401. | Refusing the token would delay its removals. |
| The YAML reader | SnakeYAML's node tree, with JSON's rules for scalars | Jackson has no lines in a tree, and reads an alias as its anchor's name. YAML 1.1 reads `enum: [yes, no]` as booleans. |
| Unknown schema keywords | Errors | The validator ignores them, so `maximun` would permit everything. |

### Half-written files

The start of a policy is often a valid policy with fewer rules. A change therefore needs two equal polls and a higher `version`. That
alone would be worse with a stalled writer: the start would take the new version, and the whole file would then be refused. So a file that
continues the loaded bytes is accepted too. A writer that stalls for over a second at a valid prefix still weakens the policy for that time, and
one that dies there until the file is fixed. Nothing distinguishes that from a deliberate removal, unless `version` is the last line. A required
end marker was rejected, because every ordinary file would lack it.

### What the tests found

- The validator throws on `1e999` under `enum` and `multipleOf`, which would have failed the whole push at every retry. It also compares nested `1` and `1.0` by class. `NumberNormalizer` ends both.
- It logs a value that fails a `format`, so its logger is off.
- Of 29 variants of a sample file, 20 gave the clean result and 9 an error. One message did not name its cause, a no-break space. The same character after a lock's
  value, or typographic quotes around it, would have disabled the lock silently. Unquoted text with either is now an error.

## Cost

The target is nothing without a policy, and at most 5% of a storm's CPU time with 50 rules and a schema for every write. Without a policy, a push
tests one flag, and a mutation has one more reference; that was not measured.

Each column is one run of `shift-change.yaml` at scale 0.02, with TLS and three servers of 2 GiB without warm-up, and had no violation. The machine's load
was 50 to 115 on 32 cores, so only shares are comparable. They are of async-profiler's CPU samples in the 7 s with the most parsing. The runs with a lock had a
sixth of the backlog, the first of them has two servers' samples, and the second is of a later commit.

| Share of the servers' CPU time | `fifty-rules.yaml` | With a lock on each visit | The same, with `OpenLocks` |
| --- | --- | --- | --- |
| Samples | 3,921 | 3,830 | 3,502 |
| Attaching guards, with the schemas | 0.7% | 0.7% | 1.1% |
| Evaluating guards | under 0.1% | 1.1% | 0.9% |
| Loading and updating patients' images, for any cause | 2.5% | 22% | 4.6% |
| All worker threads until the catch-up p99, from `/metrics` | 8% | 31% | 16% |

On an idle machine, three seeds at that scale took 6.0, 5.2 and 5.5 CPU seconds with `fifty-rules.yaml`, and 6.1, 5.0 and 5.4 without a policy.

**Roles and schemas meet the target.** They take less than half the time of parsing. **Locks are not free.** A lock needs a field's value, which
the index lacks, so at first every write to a visit loaded its patient. That storm took 60 CPU-seconds, against 18 without locks.

A view now remembers its last four open locks, with the version at which it checked them. The index has every later change of the field, with 12 bits of the
value's hash, so only the first write to a record and a write after a possible signature need the image. The total of that run is unusable, because the machine
was overloaded. The first write still loads its patient, also after a change of the leader. Avoiding that needs the locking fields' hashes in the stored
index, and so a policy at the home.
