# The documented rollback served purged data

A developer (a model) found it in docs/upgrading.md, which said only to restore the copies of the data directories. Release 0.3.0 has the same text.

**Cause.** That is an undeclared restore, which 0.3.0 does not detect before it serves. After an upgrade, a purge and such a rollback, a pull had the purged text.

**Fix.** The manual has a rollback procedure that declares the restore. No change of the new release can act there, because only the old one runs, on its own files.

**Test.** One run outside CI, with the programs of 0.3.0: with the declaration, the pull got 503, and after the repeated purge and `restore open`, it got `history_changed` and no purged text.
The procedure for 0.1.0 and 0.2.0 was not run.

**Cost.** The steps of a restore.
