# Three batches of purges under the reference write load, without a storm.
# Start a sweep after each with "epochsync admin purge sweep"; see docs/erasure.md.
name: purge-batches
storm_tablet_count: 8
duration_seconds: 540
access_events:
  - {at_seconds: 10, duration_seconds: 10, action: purge, count: 24000}
  - {at_seconds: 180, duration_seconds: 10, action: purge, count: 24000}
  - {at_seconds: 350, duration_seconds: 10, action: purge, count: 24000}
