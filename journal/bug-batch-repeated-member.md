# T109: `admin batch` dropped a repeated member

Found by an independent tester (a model). A line with `records` twice purged only the second list, and exited 0.

**Cause.** The CLI parsed each line into a tree, which keeps the last value, and sent that.

**Fix.** The line is parsed with duplicate detection, and reported as an error.

**Test.** `AdminCommandTest.batchRefusesALineWithARepeatedMember`, and the case `batch_repeated_member`.

**Cost.** None.
