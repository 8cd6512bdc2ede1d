# One node is stopped for 80 of every 100 ms throughout the storm. The backlog has 36 hours.
name: slow-node
scale: 0.0625
duration_seconds: 20
backlog: [{hours: 12, writes_per_second: 300}, {hours: 12, writes_per_second: 1700}, {hours: 12, writes_per_second: 300}]
retention_hours: 36
offline_hours: [{weight: 0.7, range: [8, 14]}, {weight: 0.3, range: [14, 24]}]
first_time_fraction: 0
faults: [{at_seconds: 0, action: slow, resource: cpu, delay_ms: 80, node_index: 1, duration_seconds: 300}]
access_events:
  - {at_seconds: -25, duration_seconds: 20, action: reassign, count: 20000}
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
