# T54: the buffers of threads filled the heap

Found by an independent tester (a model). After values of 1 MB, an idle node with 384 MiB and 8 workers kept refusing writes.

- **Cause.** Each thread kept up to 17 arrays of 1 MiB, which took two regions of the collector each, and a `BlockWriter` whose
  size estimate omitted most of its arrays.
- **Fix.** Arrays above 64 KiB and block writers share a `ScratchBudget` of a sixteenth of the heap. A thread without a share
  allocates for each use. The largest array now fits one region.
- **Tests.** `ScratchArrayTest`, the tester's case `thread_buffers_heap_exhaustion`.
- **Cost.** More garbage for large values on small heaps. Not measured.
