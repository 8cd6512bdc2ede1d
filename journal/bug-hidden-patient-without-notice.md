# T75: `onPatientsChanged` missed hidden patients

Found by an independent tester (a model). A screen kept a patient whose team expired within a minute of its first sync, and a queued
admission whose team expired or was revoked.

- **Cause.** The timer compared with the teams that it had seen a minute earlier, and the notifications listed only stored copies.
- **Fix.** Whichever call finds that a team has expired notifies the listeners. Every notification for a whole team includes its
  admissions. The TypeScript client already did both.
- **Tests.** `OfflineDurationTest`, the tests `namesAdmittedPatient…`.
- **Cost.** None known.
