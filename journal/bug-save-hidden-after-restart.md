# T3: a save was invisible after a restart

Found by an independent tester (a model). A draft was saved after a restart. The screen lacked it, so its correction was held and the chart got 200 mg instead of 20 mg.

**Cause.** A queued write is shown only if its dependencies are. Both clients looked for the version of a dependency in memory and in the queue, but not among the retained writes.

**Fix.** They also read the retained writes. A draft that outlives the 72 hours of its dependency is still hidden until it is pushed.

**Test.** The fixture `draft-after-restart`, and the cases `save-hidden-after-restart` and `draft-save-not-shown`.

**Cost.** None.
