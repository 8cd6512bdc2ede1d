# One unreachable directory blocks the other patients of a call

An independent tester (a model) stopped two of five nodes, so that one patient's directory had no majority. Every admission and every moved patient's note in the same push got `retry`, and the
TypeScript client repeated that push for the whole outage. `writes/status` got 503 as a whole, so neither client learned of another write's purge.

## Cause

`PushRerouter` and `StatusJob` each read the entries of all their patients in one step, which failed if any partition did.

## Fix

If that step of a push fails or takes over a quarter of the request timeout, the patients of each directory partition continue separately. A status call always reads each partition separately, and answers
`retry` for the patients of one that fails. It then lists the accessible ones among the others; both clients take no `retry` as the loss of a patient.

## Cost

A push whose directory reads are slow repeats them, and uses smaller commands. A status call reads `accessiblePatients` after the statuses instead of beside them. Both still answer only when the unreachable partition has timed out.

## Tests

`DirectoryOutageTest` in `simulation`.
