/** Chooses the node for a request and the delay before a retry. */
package io.epochsync.client.routing;
