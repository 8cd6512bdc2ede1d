# Syncs with a timeout never reach the last teams

An independent tester (a model) ran eight syncs of 10 s for 80 teams, with a latency of 0.8 s. The TypeScript client pulled the same 25 teams in Chromium and 58 in Node.js, so a later team's revoke never arrived.
In the same way, writes to eight teams without a majority kept a healthy team's note from being pushed.

## Cause

Each sync started its pulls in ID order and its pushes in queue order. The Java client started the oldest request first, but forgot that order with its process.

## Fix

Both clients start the task whose last request is oldest. Two more rules close what that leaves:

| Gap | Rule |
| --- | --- |
| A background sync can be the only one of its process. | Tasks without a request have a random order. The stored time of the last sync was rejected: unreachable teams would always be first. |
| If a sync starts every task, the same last ones are aborted each time. | An aborted task is first in the next sync, but not twice in a row, because it can outlast any sync. |

## Cost

With more teams than connections, the order of the first sync is not predictable.

## Tests

`request-order.test.js`, and `shortSyncsOfNewProcessesReachEveryTeam` and `pullsThatASyncHasCancelledAreFirstInTheNextOne` in `ManyTeamsTest`. The tester's two cases depend on timing, and are not in the repository.

**A gap,** from another tester (a model): the Java client shuffled only its stored teams, so a newly granted one was always behind half of them. It now shuffles whenever it adds teams
(`ManyTeamsTest.shortSyncsOfNewProcessesReachTeamsThatAreNotStored`).
