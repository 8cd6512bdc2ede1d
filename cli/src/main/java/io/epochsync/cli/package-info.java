/** The {@code epochsync} command, and the local cluster that its subcommands and tests start. */
package io.epochsync.cli;
