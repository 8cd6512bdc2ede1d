# `export` failed in a directory without read permission

A developer (a model) reproduced it. It came from [the sync of directory entries](bug-directory-entries-not-synced.md), so no release has it.
`backup key`, a new backup target and a new data directory use the same call.

**Cause.** A directory must be opened for reading to be synced.

**Fix.** If that is denied, `DurableFiles.syncEntry` syncs the file itself.

**Test.** The case `output_in_unreadable_directory`.

**Cost.** In such a directory, the entry's durability depends on the file system. No power loss was simulated for it.
