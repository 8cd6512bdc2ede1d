/** The memory outside the heap, and the flat values that the large caches keep in it. */
package io.epochsync.core.memory;
