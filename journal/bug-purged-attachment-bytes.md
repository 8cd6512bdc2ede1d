# The Java client kept the bytes of a purged attachment

Found by an independent tester (a model). If a push result or a status reported the purge of a patient or of a discarded write, the client erased the
write's text but not its pending attachments. They stayed in the file, `readUpload` returned them, and the tablet confirmed no purge.

- **Cause.** The store removed an upload when its record joined the write's `purgedRecords`. The purge of a whole write does not add to that list, nor does a record
  purge once the text is erased. The uploader skips rejected writes, so it never asked.
- **Fix.** `PurgeReport` applies each reported purge to the operations and to the uploads, by the write's key. On a full disk it hides both, also after the write was dismissed.
  A purge that the uploader finds is erased before `sync` returns.
- **Test.** `JavaAttachmentIT.reportedPurgeErasesThePendingBytesOfALostPatient` and `writePurgeErasesOnlyThePendingBytesOfThatWrite`. The TypeScript client was right, and has the first test too.
