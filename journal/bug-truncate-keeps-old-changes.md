# T115: a truncation kept older changes

Found by an independent tester (a model). After a clock correction, or when a shared patient's change reached a feed late, `truncate` left
changes from before its time.

**Cause.** The search stopped at the first block with a later change. Retention uses the same search.

**Fix.** Each block records its oldest commit time, and the search takes the last block with an older change. A block of an earlier release
counts as no older than its predecessor or its own newest change.

**Test.** `HorizonSearchTest`, and the cases `truncate_after_clock_correction` and `truncate_with_delayed_shared_change`.

**Cost.** A nullable member of the block header. A feed has one horizon, so changes with later times that precede an old one are dropped
with it, and their cursors resync.
