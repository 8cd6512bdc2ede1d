package io.epochsync.consensus.netty;

import io.netty.handler.ssl.SslContext;

/**
 * The TLS contexts of connections between nodes. Both must hold this node's certificate and trust
 * only the cluster's authority. The server side always requires a client certificate.
 */
public record PeerTls(SslContext serverContext, SslContext clientContext) {}
