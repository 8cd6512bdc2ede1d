# A batch of purges and its sweep under the reference write load, without a storm.
# The report's "erasure" has the write latency before and during them; see docs/reference/performance.md.
name: purge-batches
storm_tablet_count: 8
warmup_seconds: 90
access_events:
  - {at_seconds: 90, duration_seconds: 0, action: purge, count: 24000}
await_erasure: true
