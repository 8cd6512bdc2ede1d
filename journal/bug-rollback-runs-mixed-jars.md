# The documented rollback ran a mixture of two releases

**Found by** an independent tester (a model). Promise O11.

**How it showed.** 0.3.0 was unpacked over 0.4.0. `--version` printed 0.4.0, and `backup run` ended with `NoSuchMethodError`.

**Cause.** The rollback procedure left the newer jars in `lib/`, and the launcher of 0.3.0 loads all of `lib/*`.

**Fix.** The procedure deletes `lib/` first. Moving the jars of 0.4.0 to a subdirectory was rejected: programs that use the Java client from the archive load `lib/*`, exactly as that launcher does.

**Test.** None in CI, which runs no earlier release. The tester's rollback into an emptied installation passed in 2 of 2 runs.

**Cost.** One step.
