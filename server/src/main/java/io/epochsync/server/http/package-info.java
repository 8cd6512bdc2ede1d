/**
 * The HTTP/1.1 server: connections, admission, routing and the socket side of the send gate. Start
 * at {@link HttpServer}.
 */
package io.epochsync.server.http;
