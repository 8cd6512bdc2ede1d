/** The cluster state, each node's cached copy of it, and the reports in heartbeats. */
package io.epochsync.cluster.control.state;
