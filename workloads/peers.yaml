# The data of bin/compare-peers: 20 teams of the reference workload. Each has about 43,000 changes
# and 20 tablets that read all of them.
name: peers
scale: 0.01
backlog:
  - {hours: 12, writes_per_second: 1700}
  - {hours: 12, writes_per_second: 300}
offline_hours:
  - {weight: 1, range: [24, 24]}
first_time_fraction: 0
live_tablet_count: 0
reassignments_per_day: 0
membership_revocations_per_day: 0
purges_per_day: 0
# Each of the 8 rounds sends one eighth, which is the reference workload's wave.
warmup_seconds: 0
access_events:
  - {at_seconds: 0, duration_seconds: 0, action: reassign, count: 160000}
