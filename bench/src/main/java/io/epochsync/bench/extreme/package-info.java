/** Generates data of extreme shapes, and measures how it delays writes to unrelated teams. */
package io.epochsync.bench.extreme;
