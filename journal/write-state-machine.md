# One state machine for a client's writes

## Problem

A review of the journal (by a model) counted 59 bugs in the clients' stored writes, copies and erasure. A write's state was a nullable result and several flags. Any class could set the result,
erase the text or delete the row, so each had to repeat the guards, in two languages.

## Decision

Each client has one pure function from a write and an event to the next write, and one that permits a deletion: `WriteStateMachine` and `write-state.ts`. The store's delete call asks the second,
so no cause deletes an unanswered write. In Java, the methods that set a result or erase text are no longer visible outside that package. Both clients are tested against one table of 7 states and 21 events,
`clients/fixtures/transitions/writes.json`.

The state is derived from the stored members, so no row changes.

## Rejected

- **Storing the state.** It could contradict the result, and older rows would still need the derivation.
- **Moving the detection of events into the function.** That needs copies, cursors and clocks, and the two clients store those differently.

## What it did not gain

The review expected 300 fewer lines in each client. There are about 100 to 150 more, because most of the code decides when an event has occurred. Only the scenarios in `clients/fixtures` and the
[write test](../docs/internals/testing.md) compare that part. It differs in two known ways: Java deletes an applied write at once when a purge has erased all its text, and TypeScript when a copy has its version; and Java
retains an applied write that is still missing after its replay, while TypeScript deletes it.

Speed was not measured.
