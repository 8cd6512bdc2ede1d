# A failing upload kept a tablet listed for every purge

A photo of a lost patient must still reach the reviewer, and no pull reports that patient's purge. So the tablet sent `isErasurePending`, and an outage of the file store delayed the confirmation of all its removals.

- **Fix.** A pull names those patients in `uploadPatients`, and confirms the others. The store's row keeps their hash codes with the highest confirmed epoch, also after the loss of the team. A collision only lists a device too long.
- **Rejected.** A status call before each pull proves that the photo is not purged yet. But the pull would confirm the loss of the patient, and a later purge would not list the tablet that has its photo.
- **Format.** A flag in the stored kind says that the hashes follow, so the rows and commands of earlier levels read unchanged.
- **Tests.** `JavaAttachmentIT.confirmsThePurgesOfOtherPatientsWhileAnUploadFails`, its like in `attachments.test.js`, and `DeviceRegistryTest`.

The TypeScript client on SQLite does not rewrite its file after an upload for a visible patient, so the log and free pages keep the bytes. That is no leak: four tests show that a record purge,
a patient purge, a reassignment and a revoke each erase them, also after the record was deleted.
