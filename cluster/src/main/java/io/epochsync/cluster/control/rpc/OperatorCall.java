package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.control.state.RecentCalls;
import io.epochsync.core.model.RecordCodec;

/**
 * The start of an operator's request to the controller. The response is a {@link RecentCalls.Call}.
 */
public record OperatorCall(
    long id, long fingerprint, long retentionMillis, CommandDeadline deadline) {
  public static final RecordCodec<OperatorCall> CODEC = RecordCodec.of(OperatorCall.class);
  public static final RecordCodec<RecentCalls.Call> RESULT_CODEC =
      RecordCodec.of(RecentCalls.Call.class);
}
