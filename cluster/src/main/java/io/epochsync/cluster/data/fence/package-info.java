/**
 * Serving leases and the send gate, which ensure that no node sends data after its removal has been
 * acknowledged. Start at {@link SendGate}.
 */
package io.epochsync.cluster.data.fence;
