# T55: an export or backup of a large patient stopped nodes

Found by an independent tester (a model). Nodes with 384 MiB exited during the export of a patient of 62 MB, and during its backup
with 62 MB of held writes.

- **Cause.** The page has the whole patient. Its buffer doubled while it grew and was then copied, and the JSON form also decoded
  all records at once and encoded them again.
- **Fix.** `ByteWriter.encodeExactly` measures a large page first, and allocates it once. JSON decodes 1 MiB of records at a time,
  and stored rows are released as they are split into pieces.
- **Tests.** `ByteWriterTest`, the tester's case `export_large_patient`.
- **Cost.** A page above 8 to 16 MiB is encoded twice. Not measured.
- **Left.** The page and the patient's compressed rows are still in memory whole.
