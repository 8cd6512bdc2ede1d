# Listings of large purges exhausted the heap

Found by reading, and reproduced by a developer (a model). After 130 purges of 10,000 records, eight concurrent `GET purges` stopped a
node with 384 MiB.

- **Cause.** Each of 64 partitions returned at least one whole purge of 2.6 MB, although the page had one. The audit trail did the same.
- **Fix.** A partition's part ends with the item that exceeds its share of 32,000 record IDs, and omits that item's IDs. Only the partition
  whose part ends the page is asked for them.
- **Tests.** `MergedListingTest.onlyThePartThatEndsThePageHasTheRecordsOfALargeItem`, and a scenario of
  `cases/memory/small_requests_with_large_loads`.
- **Cost.** A page ends after such an item, and needs a second round trip. The last page can be empty. Not measured.
