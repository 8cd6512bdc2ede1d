# `export` repeated lines after a run that could open no file

Found by an independent tester (a model), in [an earlier fix](bug-export-repeats-after-failure.md). The command ran out of file descriptors, its file was moved away, and 35 changes were in both files.

- **Cause.** To cut the file back, the command read the checkpoint again, which failed too.
- **Fix.** It remembers the checkpoint's size from the moment of the rename. A continued run also cuts the file before anything else can fail, such as the reading of its token.
- **Rejected.** Remembering the size after the whole write. The directory's sync can fail after the rename, and a cut to the older size would then lose lines.
- **Test.** `ExportCommandTest.truncatesItsFileIfTheCheckpointCanBeNeitherWrittenNorRead` fails without the fix. The tester's script passes.
- **Cost.** One more sync at each start.
