# Data of an expired team stayed readable

Found by an independent tester (a model). After `maxOfflineDuration`, `readUpload` of both clients still returned the photo of a queued write. After a sleep past that
duration, a Java `watchQuery` kept its rows for up to 60 s.

- **Fix.** Without a view of the patient, `readUpload` returns only the bytes of a rejected write, which no upload will save. The Java client checks the expiry every 10 s, as the TypeScript client does.
- **Test.** `JavaAttachmentIT.hidesThePendingBytesAfterTheOfflineDuration`, its like in `attachments.test.js`, and `QueryTest.removesWatchedRowsAfterOfflineDuration`.
