/** The {@code admin} subcommands, which call the administrator API. */
package io.epochsync.cli.admin;
