/** Derives everything that a benchmark sends from its workload, without I/O. */
package io.epochsync.bench.plan;
