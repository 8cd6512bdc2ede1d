# K13: the TypeScript client of 0.3.0 opened a store of 0.4.0

An independent tester (a model) noticed that both wrote format version 3. No release has it.

**Cause.** The new rows and members are additive, but their rules are not. Release 0.3.0 would show an outdated copy and the hidden text of a held write, and would compare a time that includes the clock's offset with the wall clock.

**Fix.** The format version is 4, which the first commit writes.

**Test.** `storage-faults.test.js`, "marks a store of release 0.3.0 as newer at its first commit".

**Cost.** An application that returns to 0.3.0 gets `newer_format`, so it must push its queue first.
