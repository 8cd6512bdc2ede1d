/** The interfaces through which the control plane and the data plane use each other. */
package io.epochsync.cluster.spi;
