/** The event loop and the peer network on real threads and sockets. */
package io.epochsync.consensus.netty;
