/** Assembles a running {@link Node} from the HTTP server, the cluster node and the store. */
package io.epochsync.server;
