package io.epochsync.bench.load;

import io.epochsync.bench.plan.PlannedWrite;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.PushCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** The encoded writes of one push, which have one author and one team. Immutable. */
record Push(List<PlannedWrite> writes, List<Mutation> mutations, byte[] body) {
  private static final int TARGET_BYTES = Limits.MAX_REQUEST_BYTES / 4;

  /** Encodes {@code writes} as pushes within the API's limits, which must be sent in order. */
  static List<Push> encodeWrites(LoadContext context, List<PlannedWrite> writes) {
    return encodeWrites(context, writes, (_, mutation) -> mutation);
  }

  /** As above, with the mutations that {@code completion} returns, which gets them in order. */
  static List<Push> encodeWrites(
      LoadContext context,
      List<PlannedWrite> writes,
      BiFunction<PlannedWrite, Mutation, Mutation> completion) {
    long nowMillis = context.clock.getMicros() / 1000;
    List<Push> pushes = new ArrayList<>(1);
    List<Mutation> mutations = new ArrayList<>();
    int byteCount = 0;
    for (int end = 1; end <= writes.size(); end++) {
      PlannedWrite planned = writes.get(end - 1);
      mutations.add(
          completion.apply(
              planned, context.plan.getWriteFactory().createMutation(planned, nowMillis)));
      byteCount += mutations.getLast().operations().getByteCount();
      if (end == writes.size()
          || byteCount >= TARGET_BYTES
          || mutations.size() == Limits.MAX_MUTATIONS_PER_PUSH) {
        pushes.add(
            new Push(
                writes.subList(end - mutations.size(), end),
                mutations,
                PushCodec.encodePush(mutations)));
        mutations = new ArrayList<>();
        byteCount = 0;
      }
    }
    return pushes;
  }
}
