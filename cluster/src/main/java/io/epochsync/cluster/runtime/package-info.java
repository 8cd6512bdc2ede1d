/** The configuration, resources, request types and statistics that both planes of a node share. */
package io.epochsync.cluster.runtime;
