# T67: a purge was confirmed while a queued admission had the text

Found by an independent tester (a model). A resync replaced the removal. The admission stayed shown and stored, and the device left `pendingDevices`.

**Cause.** Both clients expected the pulls of an admission's team to name its purge, which a resync does not.

**Fix.** A resync of the team marks its queued admissions for a status call, and the store confirms nothing until that is answered.

**Test.** The fixture `admission-during-resync`, and the case `purged-admission-confirmed`.

**Cost.** One status call.
