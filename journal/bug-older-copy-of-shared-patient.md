# T4: the screen went back to an older copy

Found by an independent tester (a model). A shared patient left the team with the newer copy. The screen returned to the dose from before the tablet's own acknowledged write.

**Cause.** A view took the newest remaining copy, and no longer showed a write that the removed copy had included.

**Fix.** A removal stores its version in the patient's older copies, and retained writes above the newest copy are shown again. The patient is hidden unless those writes supply every missing version. A restore can lose that version, so the wait also ends after a later pull.

**Rejected.** Moving the newer copy to the other team would pair its version with that team's cursor, which hides a restore.

**Test.** The fixture `older-copy-of-shared-patient`, `ReplayTest.olderCopyIsShownIfALaterPullLacksTheRemovedVersion`, `removals.test.js`, and the cases `applied-write-leaves-screen` and `shared-patient-goes-back`.

**Cost.** Such a patient is hidden until the other team's next pull, and the sync pulls once more. A copy's row has one more flag.
