# T15: `wholeRecords` ignored a record that no operation named

Found by an independent tester (a model). A dose was applied although its order, which the mutation listed in `wholeRecords`, had an
unseen change.

- **Cause.** `ConflictFinder` visits the records of the operations.
- **Fix.** The push and the release also check an empty update of each other whole record. The review shows those records.
- **Rejected.** Rejecting such a mutation as invalid, which would have dropped the writes of a program that follows the manual.
- **Tests.** `ConflictPolicyTest`, the two tests named `…WithoutAnOperation…`.
- **Cost.** A held write stores those record IDs as elements of `Basis.sources` with version -1, because the policies have only
  hashes. Writes that release 0.3.0 held lack them. Such a mutation loads its patient's image. Speed was not measured.
