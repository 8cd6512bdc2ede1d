/** The tablets and administrators that carry out a benchmark's plan. */
package io.epochsync.bench.load;
