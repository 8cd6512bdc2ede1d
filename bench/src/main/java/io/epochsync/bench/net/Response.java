package io.epochsync.bench.net;

import io.epochsync.client.wire.Problem;
import org.jspecify.annotations.Nullable;

/**
 * The end of one exchange.
 *
 * @param problem null exactly if a complete response had status 200
 * @param earliestArrivalMicros a time before the kernel received the last byte, or 0 without {@link
 *     Connector#trackArrivals}
 */
public record Response(
    @Nullable Problem problem, byte[] body, long receivedMicros, long earliestArrivalMicros) {
  static Response createFailure(String detail, long micros) {
    return new Response(Problem.withoutResponse(detail), new byte[0], micros, 0);
  }
}
