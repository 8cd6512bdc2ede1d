# `backup run` and `export --follow` exited after the cluster's authority was replaced

A developer (a model) reproduced it from a tester's lead. Release 0.3.0 has it too.

**Cause.** A command read `--authority-file` once. Its next new connection failed, although the file had the new authority.

**Fix.** `AuthorityFileTrustManager` reads the file for each handshake, and keeps the previous content if it is unusable.

**Test.** The case `backup_after_authority_replacement`.

**Cost.** One file read for each handshake.
