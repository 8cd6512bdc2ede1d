/** Runs the phases of a benchmark against a cluster. Start at {@link BenchmarkRun}. */
package io.epochsync.bench.run;
