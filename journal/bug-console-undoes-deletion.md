# U4: the console undid a deletion without a confirmation

An independent tester (a model) found it. A write without `baseVersion` created an order that a doctor had deleted, and was held as `record_deleted`. The console highlighted its release, and released it in bulk.

- **Cause.** Such a write counts as having seen the version at which it was held, so its review has no conflict. The review did not tell a deleted record from one that never existed.
- **Fix.** A deleted record of a review has `isDeleted`. A release that creates it again needs a confirmation, whatever the reason of the hold, and is left out of a bulk release.
- **Test.** `web/test/review.test.js`, "confirms before it removes a field, deletes a record or undoes its deletion".
- **Cost.** A confirmation also if the author has seen the deletion.
