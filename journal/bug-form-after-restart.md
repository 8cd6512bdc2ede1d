# T91: an edit was held after a restart because of a save for another patient

Found by an independent tester (a model), in the demo.

- **Cause.** The TypeScript client keeps its saves in memory. After a restart it knew only the time of the store's last save, so it
  added an unknown key to the `after` of every older form, which has the write held.
- **Fix.** The store keeps the time of the last save for each of 1,024 hashes of a patient and a record. Only a form that precedes
  such a save is held. Keys that an older release, a replay or a wipe has used count for every record.
- **Rejected.** A row for each record, which would grow without limit and keep the IDs of lost patients.
- **Tests.** `forms.test.js`, "keeps a form across a restart that followed only saves of other records", and `web/test/demo.test.js`,
  "applies an edit whose form outlives…".
- **Cost.** Up to 1,025 metadata rows, of which a save writes one for each of its records. Speed was not measured. A hash collision
  still causes a needless hold. The Java client is unchanged, because an application cannot store its `ViewVersion`.
