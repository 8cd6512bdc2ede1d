/**
 * The storms that a node runs against a private cluster in its own JVM, so that the JIT compilers
 * finish before the first real one.
 */
package io.epochsync.cli.warmup;
