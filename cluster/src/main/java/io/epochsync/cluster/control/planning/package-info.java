/** Decides where teams, replicas and leaders go. Planners return changes and do not apply them. */
package io.epochsync.cluster.control.planning;
