# A retaken photo left an upload that could never succeed

Found by an independent tester (a model), in both clients. A nurse attached a photo offline, and then another to the same record. The first upload stayed as
`not_found`, blocked `wipe`, and kept the tablet from confirming purges once the patient had left.

- **Cause.** Chunks follow the pushes, and by then the record has the second descriptor.
- **Fix.** A write that replaces or deletes the descriptor in the view stores its key in that upload. The upload is removed when that write is applied.
  A write that sets the same descriptor again clears the key.
- **Rejected.** Removal at the time of the write loses the first photo if the second write is held or rejected. Removal of every earlier upload of the record
  loses a photo that a colleague has replaced.
- **Test.** `JavaAttachmentIT.removesTheUploadsThatOwnAppliedWritesHaveReplacedOrDeleted` and `uploadsAPhotoWhoseReplacementIsHeld`, and their like in `attachments.test.js`.
