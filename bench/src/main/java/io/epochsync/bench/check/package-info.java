/** Checks a benchmark's evidence against a model, so that a fast but wrong run fails. */
package io.epochsync.bench.check;
