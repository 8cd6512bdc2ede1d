# T49: scattered records of a large patient caused a crash loop

Found by an independent tester (a model). A purge or push that named 2,618 of a patient's 1.3 million records stopped nodes with
384 MiB. The purge did so again after each restart.

- **Cause.** `PatientImage.loadRecords` kept every page that had a named record, and a decoded page of small records takes about
  seven times its size.
- **Fix.** Once an image's pages would exceed 8 MiB, a lookup decodes one page at a time and keeps a `RecordExcerpt` of the named
  records. A purge or a status call keeps only their statuses, and the check of the size limit only the pages' sizes.
- **Tests.** `RecordExcerptTest`, the tester's case `many_small_records`. The simulation's small pages use excerpts too.
- **Cost.** In such a patient, the first write to each further record decodes its page again. Not measured.
