# `export --follow` repeated lines in a new file after SIGTERM

An independent tester (a model) named it as a lead, and a developer (a model) reproduced it. Release 0.3.0 has the same code.

**Cause.** Only a signal ends a following run, and it acted as a kill. If the file was then moved away, the lines since the last checkpoint were in both files.

**Fix.** A shutdown hook ends the wait for the next page, and waits for a final checkpoint.

**Test.** The case `export_after_sigterm`.

**Cost.** The exit takes one checkpoint longer. If the output blocks, or the run awaits a moved patient's state, it ends as a kill after 30 s.
