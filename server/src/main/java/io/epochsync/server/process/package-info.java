/** Starts the helper processes of a node. */
package io.epochsync.server.process;
