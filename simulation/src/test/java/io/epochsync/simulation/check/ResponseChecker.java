package io.epochsync.simulation.check;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.protocol.ApiException;

/** Checks the responses to one request for record data. */
public interface ResponseChecker {
  /** Checks {@code response} as it enters the socket, and returns the check for each transfer. */
  FenceChecker checkResponse(GatedResponse response);

  /** Notes that the latest response was written in full, so that the next one continues it. */
  default void recordWritten() {}

  void checkRefusal(ApiException refusal);
}
