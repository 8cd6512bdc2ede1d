/**
 * The control plane of one node: heartbeats, readiness and its view of the cluster. Start at {@link
 * JoinedNode}.
 */
package io.epochsync.cluster.control;
