# A revoked user's write is applied after the revoke was acknowledged

An independent tester (a model) found it. The user belonged only to a shared patient's mirror team. That team's leader lost its peer connections for
0.3 s, the user was revoked through the new leader, and a push to the old one was then applied in 13 of 36 attempts.

## Cause

The old leader forwards a write without a commit while its lease is valid. A fence does not wait for a lease whose node answers: it closes that node's
send gate until the removal is applied. Forwarding checked the lease and not the gate.

## Fix

It checks both, and otherwise confirms its leadership first. The other readers of a lease already go through the gate.

## Test

`DeposedMirrorTest`

## Cost

One comparison for each forwarded push. Such a push also confirms the leadership in the last 250 ms of a lease.
