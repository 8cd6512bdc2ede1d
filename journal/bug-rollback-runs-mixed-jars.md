# The documented rollback ran a mixture of two releases

**Found by** an independent tester (a model). Promise O11.

**How it showed.** 0.3.0 was unpacked over 0.4.0. `--version` printed 0.4.0, and `backup run` ended with `NoSuchMethodError`.

**Cause.** The newer jars stayed in `lib/`, and the launcher of 0.3.0 loads all of `lib/*`. After an upgrade, a program with that class path got the same mixture.

**Failed attempt.** The manual got a step that deletes `lib/`, which left the procedure of 0.3.0's manual broken.

**Rejected.** A subdirectory alone. Programs that use the Java client from the archive load `lib/*`, exactly as that launcher does.

**Fix.** The project's jars are in `lib/0.4.0/`, and `lib/` has a link to each under its file name in 0.3.0. Unpacking either archive replaces the other's entries. Both releases have the same libraries.

**Test.** `cases/operations/rollback_over_installation`, whose two scenarios failed before the fix. The tester's script, which runs the real 0.3.0, passes.

**Cost.** The links have another version in their names than their targets. A rollback to 0.1.0 or 0.2.0 still needs an empty `lib/`, because their file names differ again.
