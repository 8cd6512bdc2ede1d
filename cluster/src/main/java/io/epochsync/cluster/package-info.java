/**
 * One node of a cluster. {@link ClusterNode} connects the control plane, which decides where
 * replicas run, to the {@code DataPlane}, which serves teams and patients.
 */
package io.epochsync.cluster;
