/**
 * The data plane. {@link NodeDataPlane} assembles the subpackages, which reach each other through
 * one {@link DataContext} on the event loop. Other packages use only {@link NodeDataPlane} and
 * {@link DataPlaneConfig}.
 */
package io.epochsync.cluster.data;
