/** The measurements of a benchmark and their report. */
package io.epochsync.bench.report;
