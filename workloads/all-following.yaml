# No storm: every tablet follows its teams at the peak write rate. The result is the time from
# an acknowledgement until a tablet has the change or the removal.
name: all-following
storm_tablet_count: 0
live_tablet_count: 380000
live_poll_seconds: 0
warmup_seconds: 60
duration_seconds: 60
# No tablet is offline, so none reads the backlog.
backlog:
  - {hours: 1, writes_per_second: 300}
offline_hours:
  - {weight: 1.0, range: [0, 1]}
access_events:
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
