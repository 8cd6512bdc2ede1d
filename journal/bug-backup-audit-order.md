# `backup audit` lists a revoke before its grant

An independent tester (a model) found it. A leader's clock had gone back 45 s between them. Repeating them as listed after a restore undid the revoke.

## Cause

The command sorted by event time, and so did the restore of the audit trail.

## Fix

`AuditOrder` sorts each target's access changes and purges by the highest time so far, which keeps their commit order. `--since` never drops a change that follows a listed one.

## Test

`AuditOrderTest`

## Cost

One map entry for each listed target.
