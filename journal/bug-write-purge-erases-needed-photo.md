# The purge of a copied write erased the only copy of its photo

Both clients erased a write's pending attachments at the result `write_purged`. If a reviewer had copied the write, the chart kept a descriptor whose bytes never came.
The same held for a replacement that repeats the descriptor and is held itself.

- **Fix.** That result only hides the bytes. The upload continues, and the 404 that the server gives without a descriptor erases them. If a later write of the tablet has set the
  descriptor again, the upload passes to that write first.
- **Rejected.** A flag "copied" in the result misses a copy that a colleague or an administrator has made by hand, and one whose key has expired.
- **Consequence.** An erasure now depends on the uploader. So a listing answers 404 without the file store, and a pass starts with the uploads that may be purged, among those with the fewest failures.
- **Tests.** `JavaAttachmentIT.uploadsThePhotoOfAPurgedWriteForItsSuccessor` and `erasesTheBytesOfAPurgedWriteBehindOtherFailingUploads`, and their like in `attachments.test.js`.
