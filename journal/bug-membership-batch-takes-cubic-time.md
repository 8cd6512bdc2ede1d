# A batch of one user's memberships took cubic time

Found by a developer (a model), from a report that 2,000 membership changes of one user took 40 to 63 s. A batch of 4,000 grants outlasted its client's timeout.

- **Cause.** `Lists.subtract` compared each element with every other. A membership call subtracts several lists of all its user's teams, on the state thread of each replica, which unrelated teams share.
- **Fix.** It looks the elements up in a hash set. That also covers the reviewer's check of revoked teams, and the record IDs of a purge.
- **Measured.** One node with 1 GiB on 4 overloaded cores, one run each:

  | Grants in the batch | 500 | 1,000 | 2,000 | 4,000 |
  | --- | --- | --- | --- | --- |
  | CPU time of the state thread, before | 1.5 s | 3.5 s | 16.0 s | timeout |
  | After | 1.6 s | 1.7 s | 2.3 s | 4.6 s |

  The calls of one user still run one after another, and each takes several commits: the batch of 2,000 took 9.9 s instead of 35 s.
- **Cost.** One small set for each subtraction.
- **Test.** `ListsTest.subtractComparesEachElementOnce` counted 2,003,000 comparisons without the fix.
