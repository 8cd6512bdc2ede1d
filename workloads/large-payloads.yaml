# Many small, equal teams with fewer but larger writes, some incompressible, and more deletes.
name: large-payloads
seed: 31337
team_count: 6000
team_size_sigma: 0.1
record_count: 30000000
records_per_patient: 12
record_bytes: 1500
patient_zipf_exponent: 0
write_mix:
  - {operation: update, weight: 0.50, value_bytes: 12, content: digits}
  - {operation: update, weight: 0.35, value_bytes: 300, content: text}
  - {operation: update, weight: 0.08, value_bytes: 4000, content: random}
  - {operation: create, weight: 0.05, value_bytes: 1500, content: text}
  - {operation: delete, weight: 0.02}
duplicate_push_fraction: 0.10
backlog:
  - {hours: 84, writes_per_second: 200}
queued_writes_per_offline_hour: 2
live_writes_per_second: 10000
access_events:
  - {at_seconds: -25, duration_seconds: 20, action: reassign, count: 20000}
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
