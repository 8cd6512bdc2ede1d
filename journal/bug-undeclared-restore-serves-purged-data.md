# J9: an undeclared restore serves purged data (open)

The developers (models) found it while they built the restore; see [restores.md](restores.md).

## Cause

A cluster cannot tell a restore of its disks from a restart. A tablet's cursor from the lost history proves it, but only raises an alert.

## Not fixed

No fix was built yet. The cluster could close on such a cursor, if it is signed and not from a declared restore.

## Test

`cases/recovery/undeclared_restore_serves_purged_data`, which is expected to fail
