/** Creates a cluster, or joins one through its seeds. */
package io.epochsync.cluster.control.discovery;
