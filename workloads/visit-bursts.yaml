# Writes arrive in visits of about 65, mostly to the newest visit record, and are mostly text.
name: visit-bursts
seed: 4211
writes_per_visit: 65
patient_zipf_exponent: 0.2
update_targets: {patient: 0.04, newest_visit: 0.94, any_visit: 0.02}
fields_per_record: 64
write_mix:
  - {operation: update, weight: 0.400, value_bytes: 6, content: digits}
  - {operation: update, weight: 0.540, value_bytes: 40, content: text}
  - {operation: update, weight: 0.040, value_bytes: 1200, content: text}
  - {operation: create, weight: 0.018, value_bytes: 250, content: text}
  - {operation: delete, weight: 0.002}
access_events:
  - {at_seconds: -25, duration_seconds: 20, action: reassign, count: 20000}
  - {at_seconds: 0, duration_seconds: 60, action: reassign, count: 1000}
  - {at_seconds: 0, duration_seconds: 30, action: reassign, count: 200, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 100}
  - {at_seconds: 0, duration_seconds: 30, action: revoke_membership, count: 40, undo_after_seconds: 10}
  - {at_seconds: 0, duration_seconds: 60, action: purge, count: 300}
