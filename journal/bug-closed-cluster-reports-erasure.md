# A permanently closed cluster reported purges as `erased`, and served their records

An independent tester (a model) found it in the fix that keeps [the export usable](bug-majority-loss-breaks-revokes.md) after the loss of a majority of disks. No release has it.

**Cause.** That fix opened all administrators' calls, and refused only pushes, access changes and messages. A sweep then finished although a team's partition had lost the purge.

**Fix.** Only the suspension check and the reservation of a key, which the export needs, remain open. No leader advances a purge.

**Test.** `LostHistoryTest.lossOfAMajorityClosesTheClusterOnlyIfPartitionsDisagree`.

**Cost.** The export of such a cluster can still have purged records; a restore applies the purges that survived.
