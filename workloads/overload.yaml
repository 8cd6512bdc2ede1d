# Three times the reference load on the same data: storm tablets, queued writes and live writes.
name: overload
storm_tablet_count: 120000
live_writes_per_second: 75000
access_events:
  - {at_seconds: -25, duration_seconds: 20, action: reassign, count: 20000}
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
