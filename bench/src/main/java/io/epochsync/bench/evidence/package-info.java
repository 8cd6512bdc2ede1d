/** The requests and answers that a benchmark records for its checks. */
package io.epochsync.bench.evidence;
