/** Sends requests to the leaders of partitions, on this node or another. */
package io.epochsync.cluster.data.routing;
