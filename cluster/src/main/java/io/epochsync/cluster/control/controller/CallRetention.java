package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.rpc.OperatorCall;
import io.epochsync.cluster.control.state.RecentCalls;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Decides which {@link RecentCalls} have expired, on the monotonic clock of one leader. A new
 * leader starts each retention again, so no clock can end one early. Runs on the event loop.
 */
final class CallRetention {
  /** Each call sends all stored ones to every node. */
  static final int MAX_CALL_COUNT = 1_024;

  /** The additional calls that fit if they close or open the cluster, or record an effect. */
  private static final int RESERVED_CALL_COUNT = 256;

  private final EventLoop loop;
  private final long termStartMillis;
  private final Map<Long, Long> attemptMillisById = new HashMap<>();

  CallRetention(EventLoop loop) {
    this.loop = loop;
    termStartMillis = loop.getMonotonicMillis();
  }

  /** Starts the retention of {@code call} again. */
  void recordAttempt(OperatorCall call) {
    attemptMillisById.put(call.id(), loop.getMonotonicMillis());
  }

  /** Returns the unexpired {@code calls}, or throws {@link ApiException} if no other one fits. */
  RecentCalls requireSpace(RecentCalls calls, boolean usesReserve) {
    long nowMillis = loop.getMonotonicMillis();
    RecentCalls retained =
        calls.removeExpired(id -> nowMillis - attemptMillisById.getOrDefault(id, termStartMillis));
    attemptMillisById
        .keySet()
        .retainAll(calls.calls().stream().map(RecentCalls.Call::id).collect(Collectors.toSet()));
    int callCount = retained.calls().size();
    if (callCount >= MAX_CALL_COUNT + (usesReserve ? RESERVED_CALL_COUNT : 0)) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "the controller stores "
              + callCount
              + " cluster calls, and accepts no more until some expire");
    }
    return retained;
  }
}
