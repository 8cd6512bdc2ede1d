# Open: imports into shared patients use up the disk reserve

Found by an independent tester (a model). Eight concurrent imports of 7.2 MB, each into a patient of 64 teams, filled disks of
1,200 MiB to below 256 MiB. Revokes then got 503.

- **Cause.** From the code. Admission counts a write once, but each team stores it in an outbox, a log and its own rows. Committed
  messages are delivered during a shortage.
- **Rejected.** Refusing deliveries during a shortage, because revokes follow the mirrored writes in the same outboxes.
- **To try.** Reserve the write's size times its teams at admission, against the free disk that the mirrors' nodes report, until the
  outboxes are trimmed. No fix has been attempted.
- **Test.** `cases/memory/shared_imports_use_revoke_reserve`, which is expected to fail. It checks the free space itself, because
  the tester's single revoke succeeded in one of two further runs.
