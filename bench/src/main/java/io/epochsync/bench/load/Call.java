package io.epochsync.bench.load;

import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.client.wire.Problem;
import org.jspecify.annotations.Nullable;

/** A request that is repeated until it has a final answer. One thread uses it at a time. */
interface Call {
  /** Returns the request of the next attempt. */
  Request startAttempt();

  /** Returns null if the call is complete, and otherwise why it is not. */
  default @Nullable Problem finishAttempt(Response response) {
    return response.problem();
  }

  /** Returns whether the response is a stream that is silent until something changes. */
  default boolean isFollowing() {
    return false;
  }

  /** Returns whether the latest attempt has stored a part of the answer. */
  default boolean hasProgressed() {
    return false;
  }
}
