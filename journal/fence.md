# The fence

## Problem

A page that passed its access check can stay unsent for seconds, in a worker queue, behind a slow reader or in a
paused process. A revoke must not be acknowledged while such a page can still arrive.

## Options

| Option | Revoke latency | Defect |
| --- | --- | --- |
| Check at the start of a pull only | none | Queued and half-sent pages leak. |
| ReadIndex before every socket write | none | 1.4 to 2.3 ms of round trip per write on the test machines, and the kernel's queue still leaks. |
| Always wait for a lease period | 1.7 s | Misses the 1 s requirement. |
| Wait for every replica | a round trip | One dead follower blocks all revokes. |
| **Leases, with holders asked to clear their gates** | a round trip; 1.7 s if a holder is unreachable | Assumes bounded clock drift. |

The lease is 1.5 s because a revoke must be acknowledged within 4 s of a leader's death: up to 2 s of election, then
1.725 s in which the dead leader may hold a lease.

## Cases found by reasoning before the first run

- **A new lease revives an aborted page.** A holder is paused, its lease lapses and the revoke is acknowledged. It
  wakes, applies the removal, and gives the half-sent page its drain time. If a new lease arrives in that time, the
  page continues. Making each new lease wait for the drain would stall all pulls of the partition for 150 ms after
  each removal. Instead, an aborted page keeps the lease that it had at the abort.
- **A holder that the next leader does not know.** A learner whose admission is not committed could get a lease, and
  the next leader's log may lack that admission. A leader commits an empty entry before its first grant under a new
  configuration.
- **A new leader need not always wait.** It asks all current members. Only a member that was removed less than a lease
  period ago forces the full wait.
- **A lagging holder need not catch up first.** If its gate is empty, it notes the index, answers at once, and admits
  no page until it has applied that index.
- **A lease must outlast the kernel's queue.** The gate renews while any page is unacknowledged, and resets those
  connections 250 ms before the lease would end.
