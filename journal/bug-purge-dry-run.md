# T112: the dry run of a purge differed from the purge

Found by an independent tester (a model). It differed for a record that an earlier purge had found missing, for a repeat under a later legal
hold, and for a write of a purged patient.

**Cause.** `Purges.previewPurge` had its own copy of the rules.

**Fix.** The directory answers the dry run with the functions that start and finish a purge, given the home's findings.

**Test.** `AdminCallTest.dryRunHasTheResultOfThePurge`, and the case `purge_dry_run`.

**Cost.** None.
