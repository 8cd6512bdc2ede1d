/** The subcommands that run benchmarks and fault tests, and the clusters that they manage. */
package io.epochsync.cli.bench;
