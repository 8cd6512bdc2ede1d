# `BulkPushTest` depended on the order of its pushes

A developer (a model) found it by running the test with 60 seeds of the scheduler. It failed with 6, so an unrelated change could make it fail.

- **Cause.** It required that the last of 60 abandoned pushes is canceled. A leader needs about 4 s to learn that a caller has gone, and had started 52 to 60 by then.
- **Fix.** The followers' logs are suspended for 6 s, and at most 12 pushes may start. With each of the 60 seeds, 7 did. Without the cancellation, 52 to 59 did in 8 seeds.
- **Failed attempts.** 150 pushes, of which 82 ran with and without the cancellation. Slow log writes, with which the two ranges overlapped.
- **Cost.** None; only the test has changed.
