# T110: a truncated listing exited 0

Found by an independent tester (a model). `admin audit > FILE` on a full disk left a part of the listing.

**Cause.** `System.out` hides write errors, also from the `PrintWriter` around it.

**Fix.** `Main` writes to the file descriptor, and checks the writer after every command.

**Test.** `AdminCommandTest.failsIfItsOutputFails`, and the case `cli_output_on_full_disk`.

**Cost.** A command whose pipe is closed early, as by `head`, exits 1.
