# T24: an ID was read as the help option

Found by an independent tester (a model). A revoke or suspension of `-Vq3Zk8w` or `-hT0x_4c` printed the version or the help, exited 0 and
changed nothing.

**Cause.** picocli read the ID as clustered short options.

**Fix.** Clustering is off, so such an ID is wrong usage unless it follows `--`. That leaves the IDs that equal an option, such as `-h`:
`ArgumentCheck` gives exit code 2 for them in each command that takes a user or a device. Only `--help` without any positional argument
still exits 0. Argument files are off too, because `--reference @ticket` was replaced with the content of that file.

**Test.** `AdminCommandTest.optionLikeIdIsRefusedUnlessItFollowsTheDelimiter` and `referenceIsSentUnchangedOrRefused`, and the case
`cli_id_read_as_help_option`.

**Cost.** `-h` on those commands prints the help and exits 2. `@FILE` arguments, which were not documented, are no longer expanded.
