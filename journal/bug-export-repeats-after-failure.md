# `export` repeated lines in a new file after a failed run

**Found by** an independent tester (a model). Promise X5. The token of a following run expired, the file was moved away, and 8 to 15 changes were in both files.

**Cause.** An error ended the run without a checkpoint, after its lines were flushed.

**Fix.** A failed request is followed by a final checkpoint. After any other failure, such as that of the output, the command cuts the file back to its last checkpoint, as its next run would.

**Test.** `ExportCommandTest.repeatsNoLineInANewFileAfterAFailedRun`, which failed before the fix.

**Cost.** None.
