# T86: the console highlighted releases that needed a confirmation

Found by an independent tester (a model). A correction that was held during a review caused no warning, and neither did a write whose
`overwriteFields` replaced an unseen value.

- **Cause.** The overlap was checked only when the dialog opened. A review did not list what `overwriteFields` waives.
- **Fix.** Each read of the review checks the overlap, also the one before a decision and those of "Release several". Each write
  of a review has `overwrites`, and the console confirms them.
- **Tests.** `web/test/review.test.js`, "warns of a correction…" and "confirms before an overwrite field…".
- **Cost.** An open review makes one more listing call every 2 s. The review has a new member.
