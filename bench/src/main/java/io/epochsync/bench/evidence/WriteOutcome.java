package io.epochsync.bench.evidence;

import io.epochsync.bench.plan.Write;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MutationResult;
import org.jspecify.annotations.Nullable;

/**
 * The final answer to one push of a queued or live write. A duplicate push has its own outcome.
 *
 * @param sentMicros a time before the first attempt
 * @param answeredMicros a time after the final answer
 * @param reason null if the write was applied with {@code version}
 * @param wasRetried whether an earlier attempt ended with an unknown result
 */
public record WriteOutcome(
    Write write,
    int author,
    int baseVersion,
    long sentMicros,
    long answeredMicros,
    MutationResult.@Nullable Reason reason,
    int version,
    boolean isDuplicate,
    boolean wasRetried) {
  private static final MutationResult.Reason[] REASONS = MutationResult.Reason.values();

  void writeTo(ByteWriter writer) {
    writer
        .writeLong(write.id())
        .writeVarint(write.patient())
        .writeVarint(write.kindIndex())
        .writeSignedVarint(write.record())
        .writeVarint(write.field())
        .writeSignedVarint(author)
        .writeVarint(baseVersion)
        .writeVarint(sentMicros)
        .writeVarint(answeredMicros - sentMicros)
        .writeVarint(reason == null ? 0 : reason.ordinal() + 1)
        .writeVarint(version)
        .writeBoolean(isDuplicate)
        .writeBoolean(wasRetried);
  }

  static WriteOutcome readFrom(ByteReader reader) {
    Write write =
        new Write(
            reader.readLong(),
            reader.readVarintAsInt(),
            reader.readVarintAsInt(),
            (int) reader.readSignedVarint(),
            reader.readVarintAsInt());
    int author = (int) reader.readSignedVarint();
    int baseVersion = reader.readVarintAsInt();
    long sentMicros = reader.readVarint();
    long answeredMicros = sentMicros + reader.readVarint();
    int reason = reader.readBoundedInt(REASONS.length);
    return new WriteOutcome(
        write,
        author,
        baseVersion,
        sentMicros,
        answeredMicros,
        reason == 0 ? null : REASONS[reason - 1],
        reader.readVarintAsInt(),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
