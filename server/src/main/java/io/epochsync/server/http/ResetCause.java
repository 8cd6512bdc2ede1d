package io.epochsync.server.http;

import io.epochsync.protocol.WireName;

/** Why the node reset a client's connection. */
enum ResetCause implements WireName {
  /** The send gate aborted a response that the client did not acknowledge in time. */
  SEND_GATE,
  READ_TIMEOUT,
  WRITE_TIMEOUT,
  RESPONSE_MEMORY,
  CONNECTION_LIMIT,
  /** The client sent too much after a refusal, or too far ahead of its responses. */
  EXCESS_INPUT,
  TLS_ERROR,
  SOCKET_ERROR,
  INTERNAL_ERROR
}
