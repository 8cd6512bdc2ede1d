# The storm of a node's warm-up. It takes every path of a real storm, with little data.
name: warm-up

team_count: 8
tablet_count: 1200
record_count: 8000
records_per_patient: 10
record_bytes: 200
teams_per_patient: [0.9, 0.1]

backlog:
  - {hours: 12, writes_per_second: 0.6}
retention_hours: 10
reassignments_per_day: 300
membership_revocations_per_day: 60
purges_per_day: 10

storm_tablet_count: 900
storm_arrival_seconds: 1
offline_hours:
  - {weight: 0.98, range: [2, 9]}
  - {weight: 0.02, range: [11, 12]}
first_time_fraction: 0.01
queued_writes_per_offline_hour: 4

warmup_seconds: 2
duration_seconds: 3
timeout_seconds: 300
live_tablet_count: 200
live_poll_seconds: 1
live_writes_per_second: 500
access_events:
  - {at_seconds: -2, duration_seconds: 1.5, action: reassign, count: 150}
  - {at_seconds: 0, duration_seconds: 2, action: reassign, count: 60, undo_after_seconds: 1}
  - {at_seconds: 0, duration_seconds: 2, action: revoke_membership, count: 40, undo_after_seconds: 1}
  - {at_seconds: 0, duration_seconds: 2, action: purge, count: 20}
