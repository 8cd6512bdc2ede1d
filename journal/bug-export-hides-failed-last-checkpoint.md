# `export` hid a failed checkpoint after SIGTERM

Found by an independent tester (a model), in [an earlier fix](bug-export-repeats-without-descriptors.md). The command exited with 143 and printed nothing. In half of the runs it also left lines that the next run repeated.

- **Cause.** The failure released the shutdown hook before the file was cut back and the error was printed.
- **Fix.** Both now run while the hook still waits.
- **Failed attempt.** Calling the command's usual handler, which prints nothing during a shutdown.
- **Test.** The scenario "the last checkpoint fails" of `cases/operations/export_after_sigterm` fails without the fix.
- **Cost.** None.
