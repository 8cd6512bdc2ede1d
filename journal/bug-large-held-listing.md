# T56: a tablet's listing of large held writes, or their release, stopped a node

Found by two independent testers (models), with 64 MB of held writes and heaps of 384 MiB and 1 GiB.

- **Cause.** `AwaitingWrites` and `ReviewDecider` planned the release of all named writes at once, with several copies of the writes and
  their records, and reserved nothing.
- **Fix.** The size of a plan's input is counted before anything is loaded. A listing reserves memory, and plans at most 8 MiB at a time.
  A release above a ninth of the pool is refused with both sizes.
- **Tests.** `LargeReviewTest.listingPlansAFewGroupsAtATimeAndOmitsALargerOne` and `releaseAboveTheMemoryOfAReviewIsRefusedWithItsCause`.
- **Cost.** A listing has at most 100 conflicts for a write, and none for a group above 8 MiB. A single group above the limit needs
  a larger heap, or a discard. Speed was not measured.
