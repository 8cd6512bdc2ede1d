# J10: a frozen node's kernel completes a page after a revoke (open)

The developers (models) found it with a relay that delays packets; see [fence.md](fence.md#a-frozen-server-after-a-radio-outage).

## Cause

The kernel retransmits a page that it has accepted, and a revoke waits only for the frozen node's lease.

## Not fixed

No fix was built yet. A timer could kill a frozen process while it has an unacknowledged page.

## Test

`cases/answers/frozen_node_completes_page`, which is expected to fail. The revoke took 1.7 s there, and the page followed it.
