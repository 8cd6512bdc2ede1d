package io.epochsync.cluster.control.state;

import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import java.util.Optional;

/** The latest calls of operators, oldest first. Each is committed together with its change. */
public record RecentCalls(List<Call> calls) implements StateRecord {
  static final RecentCalls EMPTY = new RecentCalls(List.of());

  private static final int MAX_CALL_COUNT = 256;
  private static final RecordCodec<RecentCalls> CODEC = RecordCodec.of(RecentCalls.class);

  /** A call, the hash of its request, and its result. */
  public record Call(long id, long fingerprint, boolean isChanged, int newestKeyId) {}

  static RecentCalls readContent(ByteReader reader) {
    return CODEC.read(reader);
  }

  public Optional<Call> findCall(long id) {
    return calls.stream().filter(call -> call.id == id).findFirst();
  }

  public RecentCalls withCall(Call call) {
    return new RecentCalls(
        Lists.append(calls.subList(calls.size() < MAX_CALL_COUNT ? 0 : 1, calls.size()), call));
  }

  @Override
  public Type getType() {
    return Type.RECENT_CALLS;
  }

  @Override
  public String getKey() {
    return "";
  }

  @Override
  public void writeContent(ByteWriter writer) {
    CODEC.write(this, writer);
  }
}
