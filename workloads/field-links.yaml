# The reference workload over slow mobile links that sometimes drop.
name: field-links
link_profiles:
  - {weight: 0.7, download_mbit_per_second: 30, upload_mbit_per_second: 8, round_trip_ms: 50, drop_probability: 0.02}
  - {weight: 0.3, download_mbit_per_second: 5, upload_mbit_per_second: 1, round_trip_ms: 150, drop_probability: 0.2}
access_events:
  - {at_seconds: -25, duration_seconds: 20, action: reassign, count: 20000}
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
