# T120: an archive that was unpacked over an older one failed

Found by an independent tester (a model). The node ended with `NoSuchMethodError`.

**Cause.** The launcher loaded `lib/*`, including the earlier release's jars.

**Fix.** The archive lists its jars in `lib/jars.txt`, and the launcher loads only those.

**Test.** `LauncherIT`.

**Cost.** None.
