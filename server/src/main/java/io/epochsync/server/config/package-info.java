/** Reads and validates {@code node.yaml}. */
package io.epochsync.server.config;
