package io.epochsync.cluster.control.state;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * The calls of operators whose retention may not have ended. Each is committed together with its
 * change.
 *
 * @param retentionsMillis the retention of each of {@code calls}. It is empty in a record of
 *     release 0.3.0.
 */
public record RecentCalls(List<Call> calls, List<Long> retentionsMillis) implements StateRecord {
  static final RecentCalls EMPTY = new RecentCalls(List.of(), List.of());

  private static final RecordCodec<Call> CALL_CODEC = RecordCodec.of(Call.class);

  /** A call, the hash of its request, and its result. */
  public record Call(long id, long fingerprint, boolean isChanged, int newestKeyId) {}

  /** Release 0.3.0 never stored an empty list of calls, so that marks the current encoding. */
  static RecentCalls readContent(ByteReader reader) {
    List<Call> calls = reader.readList(CALL_CODEC::read);
    return calls.isEmpty()
        ? new RecentCalls(
            reader.readList(CALL_CODEC::read), reader.readList(ByteReader::readVarint))
        : new RecentCalls(calls, List.of());
  }

  public Optional<Call> findCall(long id) {
    return calls.stream().filter(call -> call.id == id).findFirst();
  }

  /** Returns these calls with {@code call}, whose retention is at least {@code retentionMillis}. */
  public RecentCalls withCall(Call call, long retentionMillis) {
    int index = calls.indexOf(call);
    List<Long> retentions = new ArrayList<>(listRetentions());
    if (index < 0) {
      return new RecentCalls(Lists.append(calls, call), Lists.append(retentions, retentionMillis));
    }
    retentions.set(index, Math.max(retentions.get(index), retentionMillis));
    return new RecentCalls(calls, retentions);
  }

  /** {@code getAgeMillis} takes the ID of a call. */
  public RecentCalls removeExpired(LongUnaryOperator getAgeMillis) {
    List<Long> retentions = listRetentions();
    List<Integer> indexes =
        IntStream.range(0, calls.size())
            .filter(index -> getAgeMillis.applyAsLong(calls.get(index).id) <= retentions.get(index))
            .boxed()
            .toList();
    return new RecentCalls(
        indexes.stream().map(calls::get).toList(), indexes.stream().map(retentions::get).toList());
  }

  private List<Long> listRetentions() {
    return retentionsMillis.isEmpty()
        ? Collections.nCopies(calls.size(), AdminCall.MAX_KEY_RETENTION_MILLIS)
        : retentionsMillis;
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
    if (retentionsMillis.size() < calls.size()) {
      writer.writeList(calls, CALL_CODEC::write);
      return;
    }
    writer
        .writeVarint(0)
        .writeList(calls, CALL_CODEC::write)
        .writeList(retentionsMillis, (millis, output) -> output.writeVarint(millis));
  }
}
