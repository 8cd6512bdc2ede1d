# Idempotency keys filled the heap

Found by reading (J36), and reproduced by a developer (a model). After 7 minutes of batches with keys, an otherwise idle node with 384 MiB held
1.8 million keys in 226 MB outside its pool, and refused calls because of its pauses. It did not exit.

- **Cause.** The limit of 50,000 keys is for each partition, whatever the heap. A key takes about 125 bytes.
- **Fix.** `CallKeyLimit` refuses a new key with 503 when the partition has its share of a third of the pool. The parts of batches are refused
  at half of that, so single calls continue. Only entries advance the ledger's clock, so the leader logs empty ones meanwhile.
- **Rejected.** Dropping keys earlier, because a repeat would then take effect twice. Paging the ledger, which changes the store's format.
- **Test.** `CallKeyLimitTest`.
- **Cost.** With the smallest heap, about 500,000 keys fit. Beyond that, calls with a new key wait until keys expire; [a later fix](bug-unexpired-key-dropped.md) reserves a quarter for removals. A leader
  judges by its own heap.
