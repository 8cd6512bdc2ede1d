# Every membership of every storm tablet is revoked and granted again during the warm-up,
# so each tablet downloads the whole state of its teams. The event ends when none is left.
name: full-resync
access_events:
  - {at_seconds: -25, duration_seconds: 20, action: reassign, count: 20000}
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
  - {at_seconds: -28, duration_seconds: 20, action: revoke_membership, count: 50000, undo_after_seconds: 1, tablets: storm}
