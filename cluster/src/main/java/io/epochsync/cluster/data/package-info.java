/**
 * The data plane. {@link DataPlanes} assembles the subpackages, which reach each other through one
 * {@link DataContext} on the event loop. Other packages use only {@link DataPlanes} and {@link
 * DataPlaneConfig}.
 */
package io.epochsync.cluster.data;
