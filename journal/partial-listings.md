# Calls that need every partition say which they lack

## Problem

Among 1,000 nodes, some partition lacks a majority 22% of the time that five are down (calculated). The listings of patients, purges, audit events and held writes then got 503, and a suspension's 503 did not say what it waited for.

## Decision

- With `allowPartial=true`, `ListingCalls` gives each partition 3 s, which outlasts an election, and names the others. Each page decides for itself, so positions keep their format.
- The default stays 503. A reconciliation that overlooked the new member would take missing patients for purged ones.
- Without the sweep coordinator's partition, no old disk can be ruled out, so every listed purge reads `fenced`.
- A suspension already took effect in each available partition. Its leader now notes the ends of its outboxes at the commit, and the timeout names those that are still undelivered.

## Not built

- Skipping a partition that the controller reports without a leader would save the 3 s of each page, but the report can be outdated in both directions.
- A held write whose patient moves from or to an unavailable partition has no current copy to list, so that page still gets 503.

## Tests

`PartitionOutageTest`, and `ApiTest.listingNamesUnavailablePartitionsOnlyWithAllowPartial`
