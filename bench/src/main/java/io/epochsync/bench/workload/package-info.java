/** Reads and validates workload files. */
package io.epochsync.bench.workload;
