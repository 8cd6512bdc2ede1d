/**
 * The services that the HTTP server calls, and the channel through which record data leaves a node.
 */
package io.epochsync.cluster.api;
