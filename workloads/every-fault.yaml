# A short run for correctness: each kind of fault hits a slow storm with frequent access changes.
name: every-fault
seed: 1913
scale: 0.01
record_count: 20000000
backlog:
  - {hours: 12, writes_per_second: 1000}
retention_hours: 9
offline_hours:
  - {weight: 1.0, range: [1, 12]}
first_time_fraction: 0.05
duplicate_push_fraction: 0.2
storm_arrival_seconds: 50
warmup_seconds: 5
duration_seconds: 60
live_poll_seconds: 3
faults:
  - {at_seconds: 2, action: crash, node_index: 0, duration_seconds: 5}
  - {at_seconds: 18, action: pause, node_index: 1, duration_seconds: 6}
  - {at_seconds: 30, action: isolate, node_index: 2, duration_seconds: 8}
  - {at_seconds: 45, action: restart, node_index: 1, duration_seconds: 3}
access_events:
  - {at_seconds: -5, duration_seconds: 60, action: reassign, count: 100000, undo_after_seconds: 2}
  - {at_seconds: -5, duration_seconds: 60, action: revoke_membership, count: 20000, undo_after_seconds: 4}
  - {at_seconds: 0, duration_seconds: 60, action: grant_membership, count: 10000}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 20000}
