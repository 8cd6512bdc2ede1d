# Each ended thread leaked its zstd contexts

A review of the libraries (by a model) found it. The Java client decodes pages on threads that end after 60 idle seconds.

**Cause.** The contexts were thread-local and native, and zstd-jni has no cleaner.

**Fix.** A thread's first use closes the contexts of ended threads. A shared pool would add contended operations to each of the server's compressions. `Cleaner` is missing on Android 8,
and waits for a collection that native memory does not trigger.

**Measured.** 3,000 threads that each decompressed 20 KB added 119 MB of resident memory before, and 2 MB after (one run each).

**Test.** `ThreadResourcesTest`.

**Cost.** A thread's first use takes time proportional to the number of threads that have contexts.
