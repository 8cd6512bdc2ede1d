# Few teams of very unequal size, hot patients and fields, and much sharing between teams.
name: hot-teams
seed: 90125
team_count: 800
team_size_sigma: 1.0
teams_per_tablet: [0.80, 0.15, 0.05]
teams_per_patient: [0.80, 0.15, 0.05]
patient_zipf_exponent: 0.9
field_zipf_exponent: 1.2
backlog:
  - {hours: 12, writes_per_second: 300}
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
retention_hours: 30
offline_hours:
  - {weight: 0.900, range: [8, 13]}
  - {weight: 0.098, range: [13, 30]}
  - {weight: 0.002, range: [31, 36]}
access_events:
  - {at_seconds: -25, duration_seconds: 20, action: reassign, count: 20000}
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
