# The reference storm on a cluster that has run for its whole default retention of 14 days.
name: steady-state
# 348 simulated hours, oldest first, ending at 07:00.
backlog:
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
retention_hours: 336
offline_hours:
  - {weight: 0.600, range: [8, 14]}
  - {weight: 0.250, range: [14, 24]}
  - {weight: 0.100, range: [24, 48]}
  - {weight: 0.048, range: [48, 72]}
  - {weight: 0.002, range: [338, 348]}   # older than retention_hours
access_events:
  - {at_seconds: -25, duration_seconds: 20, action: reassign, count: 20000}
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
